# KB450: a flood of repeats can keep a bank waiting over 10 s

Found by a model in `simulate check-targets`. Open.

`bench healthy --duration-s 14 --misbehaviors repeat-flooder,silent-relay,abstainer,premature-timeouts --placement paired --validators 31 --rate 4500 --max-block-bytes 600000 --machine-costs --seed N`, one run each.
The figures are the p99 in ms from 10 s after the start, whose target is 1,500.

| `seal_margin_ms` | Seed 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|
| 10 | 2,216 | 1,867 | 2,740 | **7,484** | 1,150 | 1,455 |
| 20 | 1,341 | 1,732 | **17,359** | 1,536 | 1,453 | 1,562 |
| Commit 3a251990 | 1,768 | 1,648 | 1,446 | 1,287 | 1,402 | 1,411 |

In seed 5 about 12,000 transfers stay open while the chain runs on schedule, and the wait for a seal is long only in us-east, the home of the largest bank. So that origin probably gets too little credit to clear a backlog. That is not traced.
Central leaders are no cause: with `--even-leaders` the figure is 7,080. Neither is the margin, as the table shows. **It is a regression:** commit 3a251990 precedes the changes to relays, the credit and the client, and its longest wait in these seeds was 9.0 s.
