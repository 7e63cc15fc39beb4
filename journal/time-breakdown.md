# Where the time goes on 100 machines

## The questions

Every figure of the peak is from four to seven validators on one machine, where a batch has three receivers and no link limits it. Only 100 machines can answer these:

1. Does the largest origin get 26% of 100,000 and 300,000 transfers a second to 99 peers within a slot?
2. What do a transfer's phases take there, against the limit, and are the machines computing, sending, on disk or waiting?
3. How long do banks wait when a region freezes at the peak, and how fast does it return?
4. Does 1,000,000 a second collapse the network?
