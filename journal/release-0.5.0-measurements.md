# Measurements of release 0.5.0

## The questions

One machine cannot answer these, because its validators share cores, one disk and no real link:

1. Do memory and local disk stay flat for an hour of `peak-day`? One separate machine suffices, since nothing else may run on it for that hour.
2. Does the chain carry 300,000 transfers a second while a third of 100 validators is short of CPU, and does a region's return still delay others?
3. Does a power loss of all 100 machines lose or repeat a confirmed transfer?
4. How does the release compare with 0.4.0 and with Mysticeti on the same machines, in the reference setting and at the peak? The two settings differ in packet size, so each needs its own set of machines.
