# KB910: three clients that read no responses locked the others out

Found by a model tester, in the unreleased fix of [KB680](kb682-shared-validators.md). Three clients with 9,000 unread status responses each held 94% of the API's memory, and every other member got 429 for files and statements.

**Cause.** New work could not use the last sixteenth of the memory. But a client lost its connections only beyond its share for responses, and three such shares reach into that reserve.

**Fix.** Only small clients' responses may use the reserve. A larger client is measured against the memory outside it, for responses and closures too, so some of that always stays free.

Rejected on paper: exempting clients that are far smaller than the largest, since one large bank would then void the reserve.

**Test.** `clients_that_read_no_responses_leave_memory_for_new_work`.

**Cost.** Beside three such clients, another can hold 3.7 MiB of 256, where release 0.5.0 allows 9 (calculated).
