# Cost of the correctness fixes

[docs/performance.md](../docs/performance.md#cost-of-the-correctness-fixes) has the current figures. These earlier comparisons used the same method:

| `delmora bench` | Figure | 0.3.1 | `772724e` |
|---|---|---|---|
| `healthy --validators 16 --duration 20 --signing bundle` | p99, ms | 531, 528, 535 | 528, 532, 532 |
| `single-halt --validators 8` | Backlog cleared, s | 9.0, 8.5, 8.5 | 8.2, 9.3, 9.8 |
| | Largest memory, MB | 507, 490, 486 | 363, 400, 384 |

| `delmora bench` | Figure | 0.3.1 | `40cecaa` |
|---|---|---|---|
| `healthy --validators 16 --duration 20 --signing bundle` | p99, ms | 535, 531, 531 | 534, 535, 535 |
| `single-halt --validators 8` | Backlog cleared, s | 8.5, 11.3, 9.2 | 10.6, 7.8, 8.8 |
| | p99 until all are at the tip, s | 6.1, 6.4, 5.9 | 7.8, 6.8, 7.1 |
