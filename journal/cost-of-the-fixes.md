# Cost of the correctness fixes

[docs/performance.md](../docs/performance.md#cost-of-the-correctness-fixes) has the current figures. This earlier comparison used the same method:

| `delmora bench` | Figure | 0.3.1 | `772724e` |
|---|---|---|---|
| `healthy --validators 16 --duration 20 --signing bundle` | p99, ms | 531, 528, 535 | 528, 532, 532 |
| `single-halt --validators 8` | Backlog cleared, s | 9.0, 8.5, 8.5 | 8.2, 9.3, 9.8 |
| | Largest memory, MB | 507, 490, 486 | 363, 400, 384 |
