# KB695: the settlement state was in no memory budget

Found by a model tester. With 20,000 members, 16 currencies and 16 closed cycles, validators took 1,105 to 1,436 MiB without any reader, and logged a budget of 1,016.

**Cause.** Totals took 48 bytes for each member, currency and cycle. Each slot copied the open column and the headrooms of every currency with a payment, and 16 recent states are kept.

**Fix.** A column stores each field in as many bytes as its largest value needs: none in a cycle without payments, and about 12 for a row otherwise. A slot unpacks and repacks only the open columns that it pays in.
The stored headrooms exclude the open cycle, so no payment copies them. No hash or encoding changes. The logged budget has a row for the chain states.

Rejected: sharing columns in pages. One full block can touch every page, so it lowers no bound.

**Tests.** `sixteen_states_with_all_currencies_and_cycles_take_under_8_kb_for_each_member`, `a_column_has_the_rows_and_the_encoding_of_a_vector`.

Under the tester's load, validators take 572 to 661 MiB, after a catch-up too. The tester's script passes with a release build, at a peak of 528 MiB. Sixteen states of 1,000 members took 32 kB for each member, and now under 8.

**Cost.** The fastest execution of a slot with caps, in three alternating runs of a debug build on an overloaded machine: 8.4 ms before and 9.1 after for 10,000 payments among 201 members,
18 and 19 ms among 10,000, and 28 and 34 ms for 3,750 payments among 20,000 members in 16 currencies. Runs differed by more than that. The chain hashes equalled those of release 0.5.0.

**What stays.** The other budgets already add up to 1,016 MiB, so the logged sum exceeds 1 GiB in a larger network than the default one: 1.7 GiB at 20,000 members with an agent.
Taking the states' allowance from the clients' budget would leave the clients nothing. `budgets_for_20_000_members_with_settlement_add_up_to_less_than_one_gibibyte` is expected to fail.
The row is an allowance at usual amounts, computed at the start. Each archive commit still writes the whole state.

**Copies of the encoded state.** The archive kept one, and each commit made three more. It now keeps a snapshot, which shares its totals, and encodes it once into the buffer that it writes. A statement file is no longer copied either.
A commit's peak is 1.16 times the encoding, where it was 3.0 times beside the kept one, which at 20,000 members saves about 190 MB (calculated). Test: `a_commit_holds_one_encoding_of_the_state`.
The logged allowance stays at eight copies, because those were never counted: it has one for the archive.

**The remainder, by calculation only.** At 20,000 members the allowance is 703 MiB, and the other budgets leave 5. Nothing below was built, since even all of it misses the target, and the last row only lowers a limit:

| Cut | Logged sum, MiB | What it needs |
|---|---|---|
| None | 1,719 | |
| One copy of the closed cycles instead of eight | 1,283 | Streaming encoders for the archive, the statements and a state sync, and a new member that copies no column |
| That, and no settlement totals in the 24 recent states | 1,195 | Persistent columns, which a full block copies anyway |
| That, and half of the clients' budget | 1,067 | 1,280 connections instead of 2,560 |

So 1 GiB at that size also needs a smaller default for the index's filters, which costs written bytes at 1.3 billion ids ([memory.md](../memory.md#budgets)).

**A new member copies no column.** Each slot that added a member repacked every column, so sixteen such slots in a row kept sixteen copies, where the allowance had one. A column now lists the indexes of the rows of zeros that were inserted, at 4 bytes for each, and shares the rest.
Under a counting allocator, with 1,000 members, that slot keeps 593 bytes for each member instead of 2,646. The allowance has seven copies: 34 kB a member, and a logged sum of 1.6 GiB at 20,000. The other six were not measured, and stay.
No hash or encoding changes. Tests: `a_new_member_copies_no_totals` and `inserted_zeros_equal_those_of_a_vector_and_copy_no_row`.
