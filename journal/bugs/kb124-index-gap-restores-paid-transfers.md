# KB124: a restart with a lost index table restored paid transfers as pending

**Found by** a model tester, who removed the largest table of a loaded validator and restarted it.

**Cause.** The WAL holds about 20 slots of accepted transfers. The restart dropped the decided ones by a lookup in the index, and kept all if that failed.

**Fix.** When a lookup fails, `UndecidedFilter` reads the local blocks since the oldest record, and drops the bodies that one of them applied or skipped as a repeat. Every other transfer is kept, also those of an unreadable block, so no undecided one is lost.

| The tester's script | Restored as pending | Peak RSS |
|---|---|---|
| Before, two runs of a release build | 512,000 and 489,984 | 1,203 and 1,344 MiB |
| After, one run of a debug build on a busy machine | 24,109 | 656 MiB |

**Test.** `a_lost_index_table_restores_no_paid_transfer`.

**Cost.** Only such a restart reads those blocks. It stops at 3,000,000 bodies, about 70 full blocks, whose ids take 70 MB (calculated).
