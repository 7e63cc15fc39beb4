# KB4: the libraries paid an id again under a new date

A model tester submitted one id with two dates, over a window apart, through each library's plain submission. Both were paid.

**Cause.** The ledger remembers an id for one window, and only `check_transfers` and `renew_transfers` searched the earlier ones.

**Fix.** Both libraries now probe the three windows before a transfer's validity before they send it. They send it if the id has no use there, or if a proof already decides the transfer, so a repeat still gets its receipt.
Beside a use it is `Indeterminate`, since another process may have sent the same bytes. Without an answer it is not sent. A UUIDv7 whose time is within the validity did not exist earlier, and is sent at once.

A recurring payment under one reference has the same bytes as a mistaken new date. That was first taken to mean that no fix exists. It only means that the caller has to say which it is, and the default was the unsafe one.
`ClientConfig::reuses_ids` and Python's `reuse_ids` now say so, like `--reuse-ids`. The commands set it after their own search.

| Rejected | Why |
|---|---|
| Calling `check_transfers` | It also looks up each new transfer at `f + 1` validators, so one hung validator would delay every payment |
| Remembering ids in the client | It grows without bound, and fails on another machine |
| Searching for random ids too | It was built, and the load generator had to turn it off. The main job has 15,000 such ids a second, each of which costs 34 of 100 validators 30 pages: 153,000 reads a second for each validator (calculated). A cold store admits 80 to 140 ids a second. Programs of 0.3.1 would have stopped once their chain was one window old |
| Searching beyond the horizon, as in KB5 | A stream of single transfers would make 122 probes for each transfer and year |

**Tests.** `a_plain_submission_under_a_new_date_does_not_pay_an_id_again` and `a_search_that_starts_in_*_ends_in_a_receipt`, in both languages, and `only_a_generated_uuid_is_sent_without_an_answer_about_earlier_windows`. The tester's script passes, after its driver was adapted to the current types.

**Regressions** that a model tester found in the first version:

- With one paused validator of four, 279,999 of 300,000 submissions timed out, because each search asked it for statuses again and waited up to 12 s. A status that is over 1 s later than three times the first is now replaced by probes, and reads then avoid that validator: `a_hung_validator_delays_only_the_first_search`. In the tester's script all 300,000 are then finalized, with a median of 0.17 s and a maximum of 3.2 s.
- A submission ended after up to twice `submit_timeout`, because a search had only the timer of its newest transfer. Each transfer now has its own.

**What remains.** A UUIDv4 is sent without the search, so it is paid again if its bank stores the id but computes a new expiry. A reference needs no storage, which makes that mistake likelier there.
A UUIDv7 whose time was over a window ahead when it was paid is paid again under a date near that time, since it then equals a new one. Searching every UUIDv7 would limit all traffic to the rate below.
Refusing a future time would refuse about one in 64 ids that are raw hashes. `a_post_dated_uuid_v7_is_not_paid_again_at_its_time` is expected to fail.

**Cost.** On a chain that is older than one window, a transfer with a reference waits for one more round of requests, and for 2 to 12 s more if the first validator hangs. Any other hung one adds 2 s once a minute (KB13). On an idle devnet of 41 windows, Python's calls with 1 and 1,000 transfers ended within one slot of 250 ms with and without it, in three runs each.
The search has the [limits of the commands](../../docs/client-speed.md#on-an-old-chain): at the full load, with history in a cold store, 80 to 140 such transfers a second (calculated). A bank that needs more uses generated UUIDs or the option. The benchmarks use generated UUIDs, so no figure includes the search.
