# The lookup before a file

**Problem.** Since KB45's fix, `transfer submit` looks up every row at `f + 1` validators. Its journal entry put that at up to half of the command, from a development build on busy cores.

**Where the time went.** 200,000 new rows and four validators, on three cores of a shared machine:

| Bank | Release 0.5.0, s | With the check, s |
|---|---|---|
| On the validators' machine, release builds | 4.5, 4.8, 4.6, 4.7 | 4.7, 5.2, 4.9, 5.1 |
| 100 ms away, with TLS and three listed validators, release builds, one run | 5.9 | 16.7 |

Nearby, the check costs 5 to 9%, and the cores were half idle: the 2 MB blocks limit the file. At a distance it cost 100 round trips: 200 requests, four at a time, each to one validator and then to the others.

| Development builds, 100 ms away, alternating | s |
|---|---|
| Before | 17.6, 17.7, 18.1 |
| Up to 16 open requests while latency stays within twice its minimum and no answer has a proof | 10.5, 11.1, 10.5; in the next series 10.1, 10.8, 10.3 |
| Also the further validators at once, after a request without a proof | 9.1, 8.3, 8.9 |

The same validators are asked about the same keys, and the same answers are required. About 18 round trips remain (calculated), since the window starts at four for each 100,000 rows.

**Rejected.** A window of 32: if the first validator freezes, four hedges at a time would need 4 s for it. Dropping the spare requests to further validators: one slow validator would then delay each request.

**Tests.** `only_a_distant_lookup_without_proofs_has_more_than_four_open_requests`, `one_validator_cannot_hide_the_only_used_id_of_a_large_lookup`.
