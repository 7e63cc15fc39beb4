# KB950: 100 validators on one disk do not recover from 10 s of slow fsyncs

**Open.** A model found it while it looked for a regression. Release 0.5.0 has it too, but the new build left more transfers unfinished in each of three pairs.
The mean fsync stays near 500 ms after the fault, so the backlog probably keeps the shared disk saturated: validators log batches again, and clients resend. That is inferred, and the cause was not isolated.
It was not run on separate machines, no fix was tried, and only the benchmark shows it. [The figures](../overload-on-one-machine.md) have the command.
