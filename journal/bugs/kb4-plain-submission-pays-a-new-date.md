# KB4: the libraries paid an id again under a new date

A model tester submitted one id with two dates, over a window apart, through each library's plain submission. Both were paid.

**Cause.** The ledger remembers an id for one window, and only `check_transfers` and `renew_transfers` searched the earlier ones.

**Fix.** Both libraries now probe the three windows before a transfer's validity before they send it. They send it if the id has no use there, or if a proof already decides the transfer, so a repeat still gets its receipt.
Beside a use it is `Indeterminate`, since another process may have sent the same bytes. Without an answer it is not sent.

A recurring payment under one reference has the same bytes as a mistaken new date. That was first taken to mean that no fix exists. It only means that the caller has to say which it is, and the default was the unsafe one.
`ClientConfig::reuses_ids` and Python's `reuse_ids` now say so, like `--reuse-ids`. The commands set it after their own search.

| Rejected | Why |
|---|---|
| Calling `check_transfers` | It also looks up each new transfer at `f + 1` validators, so one hung validator would delay every payment |
| Remembering ids in the client | It grows without bound, and fails on another machine |
| Searching for all random ids | It was built, and the load generator had to turn it off. The main job has 15,000 such ids a second, each of which costs 34 of 100 validators 30 pages: 153,000 reads a second for each validator (calculated). A cold store admits 80 to 140 ids a second. Programs of 0.3.1 would have stopped once their chain was one window old |
| Searching beyond the horizon, as in KB5 | A stream of single transfers would make 122 probes for each transfer and year |

**Tests.** `a_plain_submission_under_a_new_date_does_not_pay_an_id_again` and `a_search_that_starts_in_*_ends_in_a_receipt`, in both languages, and `only_a_generated_uuid_is_sent_without_an_answer_about_earlier_windows`. The tester's script passes, after its driver was adapted to the current types.

**Regressions** that a model tester found in the first version:

- With one paused validator of four, 279,999 of 300,000 submissions timed out, because each search asked it for statuses again and waited up to 12 s. A status that is over 1 s later than three times the first is now replaced by probes, and reads then avoid that validator: `a_hung_validator_delays_only_the_first_search`. In the tester's script all 300,000 are then finalized, with a median of 0.17 s and a maximum of 3.2 s.
- A submission ended after up to twice `submit_timeout`, because a search had only the timer of its newest transfer. Each transfer now has its own: `each_withheld_transfer_ends_at_its_own_timeout`.

**UUIDs that may be new.** The first version sent every UUIDv4 at once, and every UUIDv7 from within its validity. The first was paid again if its bank stored the id but computed a new expiry. The second was, if it had been paid over a window before its own time.
Both now get a search within a budget (`uuid_search.rs`, `uuid_search.py`): 100 ids at once, then each one while they average at most one a second. Unsearched ids count too, so a client of the main job searches its first 100 and no others.
A proved use passes the transfer to the full check, and in Python all transfers of that call. Without an answer in 10 s it is sent, as in release 0.3.1. The libraries remember up to 100,000 ids that they generated, which need no search.

| Rejected | Why |
|---|---|
| Refusing a post-dated UUIDv7 | One in 64 raw hashes looks like one, and ids that earlier releases paid stay exposed |
| Searching one id a second at any rate | 100 clients would use all that a cold store admits |
| Requiring an answer | A gap in history would stop programs of 0.3.1 |
| Searching all later ids of a Rust client after one use | One mistaken repeat would limit its stream to the search's rate |

Tests: `a_uuid_v4_is_not_paid_again_under_a_new_date`, `a_post_dated_uuid_v7_is_not_paid_again_at_its_time`, `only_a_burst_and_a_low_rate_are_searched`, and Python's `test_a_uuid_v4_or_a_post_dated_uuid_v7_is_not_paid_again`.

| Python's first call with UUIDv4 ids, on a devnet of over three windows; three alternating runs | Without the search | With it |
|---|---|---|
| 1 transfer | 0.18 to 0.25 s | 0.24 to 0.25 s |
| 10,000 transfers | 0.50 to 0.79 s | 0.53 to 0.67 s |
| 1 transfer, first validator paused | 2.7 s | 5.2 to 5.3 s |
| 10,000 transfers, first validator paused | 3.0 s | 5.5 to 5.7 s |

With a silent first mock validator, Rust refused a paid id after 7.1 s, and one among 100 after 9.1 s.

A model tester found two faults in that search:

- Retries of a refused id exhausted the budget, and were then paid. Both clients now keep each key with a found use in memory, and always check it: `retries_of_a_refused_uuid_are_refused_beyond_the_search_budget`, and the end of Python's test above. Refunding the budget was rejected, because other ids can still exhaust it.
  That set has no bound, because the retry of an evicted key could be paid. Only a receipt adds a key: in Rust at most one a second, by the budget, and in Python only that of a forgotten use. New ids add none.
- With hung cold stores, the 10 s outlasted a validity of 8 s. The search now takes at most a quarter of the remaining validity: `a_uuid_search_ends_before_the_deadline_of_each_transfer` and `test_a_uuid_search_takes_a_quarter_of_the_validity`. Python sends a call's transfers together, so the shortest validity limits the search for all.

**What remains.** Beyond the budget or its timeout, such an id is paid again: `a_uuid_v4_beyond_the_search_budget_is_not_paid_again` is expected to fail.
A stored random id and a new one have the same distribution, so a client without state distinguishes them only by a read of history for each. The main job has 100 times more ids than those reads admit.

**Cost.** On a chain that is older than one window, a transfer with a reference waits for one more round of requests, and for 2 to 12 s more if the first validator hangs. Any other hung one adds 2 s once a minute (KB13). On an idle devnet of 41 windows, Python's calls with 1 and 1,000 transfers ended within one slot of 250 ms with and without it, in three runs each.
The search has the [limits of the commands](../../docs/client-speed.md#on-an-old-chain): at the full load, with history in a cold store, 80 to 140 such transfers a second (calculated). A bank that needs more uses generated UUIDs or the option. The benchmarks use generated UUIDs, so no figure includes the search.

## Protocol version 4

**Fixed.** The ledger remembers every id that is not dated, and the searches, their budget and `reuses_ids` are deleted (`../client-identity.md`). Under version 3 the client reads the debtor's whole statement instead, and sends nothing if it cannot.

Tests: `no_id_is_paid_again_under_a_new_date_at_any_age_or_rate` replaces the expected failure, with 400 ids that are 120 windows old. `a_forgotten_id_is_not_sent_again_and_an_unused_one_is` covers version 3.
