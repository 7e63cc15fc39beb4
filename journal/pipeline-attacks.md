# Attacks on the bounded pipeline

A model that did not write the pipeline read its rules and wrote nine mocks against them. The figures are from the pipeline as it was
reviewed, before any change that followed from this review. `crates/simulator/known_misses.tsv` has the current misses.

Each is one run with 10 Byzantine validators of 31, at 4,500 transfers a second in blocks of 600 kB. The p99 is from 10 s after the start,
over all banks; that of the banks with an honest home is in parentheses. `+A` is `abstainer,premature-timeouts`.

## One mock at a time, default costs

| Mock | Rule | p99, ms | A halt of 10 s with resends clears in |
|---|---|---|---|
| None | | | 3.9 s |
| `false-demand` | D7 | 517 (514) | 3.4 s |
| `selective-demand` | D7: the pools assume a smaller credit than the origin | 519 (515) | 3.6 s |
| `false-co-holder` | D10 | | 3.4 s |
| `late-leader` | D1 | 1,064 (1,059) | 5.8 s |
| `front-runner` | D10, D11 | 1,064 (611) | 6.0 s |
| `repeat-flooder` | D8, D11 | 637 (598) | |
| `tiny-batch-flooder` | D3, D8 | 1,048 (744) | |
| `pool-flooder` | D4, D7 | 767 (669), with a pool of 40 blocks | |
| `transfer-flooder` | D3, D7 | **Infinite** (6,545) | |
| `leader-only-origin` | D11 | | 6.7 s |
| `silent-relay` | D2 | | **10.8 s** |

## Combinations, `--machine-costs --placement paired`

| Mocks | p99, ms | A halt of 20 s with resends clears in |
|---|---|---|
| None | | 4.6 s |
| `selective-demand,late-leader` | | 6.8 s |
| `silent-relay` | | 8.4 s |
| `silent-relay,leader-only-origin,late-leader` | | **29.4 s** |
| `pool-flooder,false-demand` | 761 (740) | |
| `tiny-batch-flooder` +A | 1,383 (1,263) | |
| `late-leader,proposal-hider,silent-relay` +A | **1,505** (1,504) | |
| `front-runner,silent-relay` +A | **1,809** (1,275) | |
| `stalling-leader,commit-abstainer,silent-relay,leader-only-origin` | **2,376** (1,478) | |
| `repeat-flooder,silent-relay` +A | **6,350** (1,358); 31 transfers unfinished | |

Three of ten validators that flood valid offers at the full load gave 605 ms, against a limit of 800.

## Causes

These are from reading the code. None was confirmed by removing it.

1. **Shares are by origin, not by member.** One member that signs valid transfers for `f` origins gets `f` shares of each block and of the
   credit, and the flag that marks a batch as bulk is the origin's own claim. The largest honest bank needs a tenth of a block and gets
   about `1 / f`. Ranking batches by their debtors' recent block bytes would reduce this to the number of colluding members.
2. **Being behind turns the defences off.** A batch then has no standby, so silent relays drop a third of the copies, and a fetched batch
   does not count against its origin. Both slow the chain, which keeps it behind.
3. **A pool keeps what it has admitted.** The first flooder may pool four times the whole credit, the second half of that, and so on: the
   harmonic sum of `f`, which is 4.1 at 100 validators. A target at the end of the window keeps the batches out of blocks, where they would
   count as waste. `BoundedState` therefore has that sum in its bound.
4. **Banks stay too long on a Byzantine origin,** whose batches are penalized or withheld. That is the gap between the two p99 figures.

## After members took turns in a block

| Case | Before | After |
|---|---|---|
| `transfer-flooder`, default costs | Infinite (6,545) | 4,144 (662); 14 transfers unfinished. With `--machine-costs` the p99 is still infinite |
| `repeat-flooder,silent-relay` +A | 6,350 | 3,337; 23 unfinished |
| `stalling-leader,commit-abstainer,silent-relay,leader-only-origin` | 2,376 | 1,531 |
| `front-runner,silent-relay` +A | 1,809 | 1,115 |
| A halt with `silent-relay,leader-only-origin,late-leader` | 29.4 s | 28.3 s |

The client, the relays and the model of the API changed meanwhile too, so no row shows one change by itself.

## Wrong guesses

- False demands should have starved the largest origin. The floor of its recent throughput holds, also after a halt.
- Pools that were told a larger demand than the origin should have refused its batches. The factor of four between them was enough.
- False co-holders should have delayed a member's backlog by the whole deferral. No delay was measured, and the reason was not traced;
  the mock knows only the transfers that banks sent to Byzantine validators.

The simulator does not charge the core's bookkeeping, which floods of tiny batches increase most: that run took seven times the
simulator's own CPU time.
