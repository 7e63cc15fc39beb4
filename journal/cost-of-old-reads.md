# Old cycles and statements in a larger network

**Problem.** The cost of a read should follow its answer. Two followed the chain's age.

One validator of a development build on three shared cores, with 5 ms slots, four currencies and a cycle every 256 slots. Member 5 has one payment. The binaries alternated on the same data, three times each, in ms:

| Read | 1,000 members, 10 cycles, 2 changes | 10,000 members, 100 cycles, 20 changes | The same, after the change |
|---|---|---|---|
| The account in cycle 2 | 38, 60, 37 | 540, 627, 667; 34 to 42 MB read | 119, 87, 106; 5 to 6 MB |
| A statement of 1,024 slots | 37, 32, 17 | 34, 29, 25 | 40, 43, 28 |
| A statement of the whole chain: 2,954 and 34,133 slots | 43, 46, 37 | 607, 522, 454; 44 to 48 MB | See below |
| `delmora statement` of 1,024 slots | 130, 100, 110 | 560, 480, 490 | 510, 510, 460 |

**Cycles.** The search doubled its step from the newest period and then bisected, and each step decoded a whole state. It now interpolates between the cycles that it has seen, for up to five steps, and then searches as before. With a cycle on each business day it reads at most four states, for 25 to 2,500 cycles. If an estimate hits unavailable history, it searches as before from the newest period.
A first version interpolated from the start of the open cycle, and repeated its estimate within a weekend: 11 reads.

**Statements.** Each period of 16 s cost a file, about 1 ms and 90 kB, also without a transfer. After pages without transfers the validator now reads the member's head some periods ahead, and skips to it if its count is unchanged. The distance doubles with each success.
With 10,000 members and 10,609 slots, the whole statement took 244, 217 and 272 ms before, and 63, 44 and 38 ms after, with 2 MB read instead of 13.

**What still grows.** One state is decoded whole for one account, so that read is proportional to the members. The command loads and hashes the list of members. Both follow from stored formats.

**Tests.** `the_reads_for_a_business_day_do_not_grow_with_the_age_of_the_chain`, `every_cycle_is_found_however_irregular_the_closes_are`, `an_estimate_in_unavailable_history_does_not_fail_the_search`, `the_reads_of_a_statement_grow_with_its_transfers_and_not_with_its_range`.
