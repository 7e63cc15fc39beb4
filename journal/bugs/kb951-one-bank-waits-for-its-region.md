# KB951: one small bank waited until its frozen region returned

**Open, and possibly a regression** of the [client's overload rules](../client-overload.md). Seen once, in `peak-region-outage` on 100 machines with commit 70cea1e1.

Bank 8240 lists two validators of the frozen region and one of another. At least seven of its transfers, from 10 s after the onset, all completed 2.3 s after the region's return, the first after 22.5 s. The other machines of the banks had a maximum of 2.3 s.
Its machine had lost 5.3 of its 8 cores to other guests, and had a p99 of 4.5 s before the fault.

The cause is unknown. The client keeps no log of its probes. A guess from the code: the third validator's probe timed out on the starved machine, and a parked endpoint whose connection is not known to be broken gets no further probe for up to 48 s.
Five runs with seven validators on one machine, at 400 to 600 transfers a second, did not show it. No fix was tried, and it has no test.
