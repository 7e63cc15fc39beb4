# KB1064, KB1067, KB1077, KB1078: a form's own id hid its payment

Found by two model testers, the second of which had the first fix. No release had claims.

| Id | Symptom | Cause |
|---|---|---|
| KB1064 | A resend without its UETR got `RJCT`, since another payment had once used its `TxId` as an id | Any use of the own id decided it |
| KB1067 | Bytes that had got `ACSC` were paid three days later, or got `DS02` from `/cancellations`. So was a dated resend whose gateway stopped right after its answer, and the resend's UETR without its `TxId` | Only other transactions read an alias |
| KB1077 | With the first fix, a rejected form got `ACSC` after its correction | It took a rejection without a visible claim for another payment's |
| KB1078 | A resend in another version was `PDNG` until its claims expired, and was then paid | The first fix skipped unconfirmed aliases |

## The rule

**Every transaction reads the aliases of its id before it uses that id**, and compares itself with each payment that they name.

| Alias | Equal | Different | Not comparable |
|---|---|---|---|
| Confirmed: a form has had `ACSC` | `ACSC` | The id is cancelled, `AM05` ([KB836](kb836-unused-id-of-a-resend.md)) | `PDNG` |
| Unconfirmed | `PDNG` | It goes on | `PDNG` |

An id has up to four aliases, since a reference recurs. With four, whatever matches none is `PDNG`.
A form without a UETR whose id was used before an equal payment is `PDNG` too, unless its own earlier claim shows that it was rejected. A cancellation states no content, so the ledger is the same for a resend and for a rejected attempt whose claims have expired.

| Tried | Result |
|---|---|
| Only transactions with claims and permanent ids read aliases | It cost no latency. The second tester paid twice through both gaps |
| One validator's answer suffices after 250 ms | A frozen validator then delays nothing. A lying one, or a lagging one beside distant others, hid the alias |
| `ACSC` for a form without a claim from before its id's rejection | KB1077. It also needed a second pass over all sequences, which is deleted |
| Use the id with a cancellation or a transfer of zero | Not built, for the reasons in KB836 |

## KB1080: the lookup of an absence

A third model tester found two faults of the ordinary lookup, which the second fix used. It took an isolated validator's `unknown` once the others had failed, and a resend was paid again. With at most `f + 1` listed, one frozen validator added 2 s to every payment.
`lookup/absence.rs` now needs `f + 1` answers, or those of all that are listed. After a wait, one validator that proves a new block suffices, as the failover promise requires. That is 0.6 s, or 10 s if over `2f` are listed: with 0.6 s for all, a faulty validator still hid an alias while the links to the others were reset for 3 s.
Tests: `an_absence_needs_a_validator_that_is_not_cut_off`, `a_false_absence_does_not_count_during_a_short_outage_of_the_others`. The tester's scripts showed the failures, since the earlier builds lack that function.

**KB1081.** That tester also showed that one alias in an unreachable cold store held or failed the lookup that all messages share, so new payments got `AB03`. A message now asks by itself once that lookup has failed or taken 1 s. Test: `a_message_outlasts_a_shared_lookup_that_fails_or_hangs`. In its script all 800 unrelated payments were then paid at once. The other transactions of the replay's own message can stay `PDNG`, which has no test.

## What remains

- An absence has no proof. An alias is missed if all those answers lag or lie, or if a faulty validator answers while the others take longer than that wait. The model's lookups of aliases can fail, but are never outdated.
- If the payment that has used the `TxId` as its id also has the resend's date, amount, accounts and `EndToEndId`, the resend takes that claim for its own, and gets `AM05`. A claim states no values. Passing it would need a comparison before every resend's first claim, which was not built. The expected failure is `test_a_resend_is_not_rejected_after_a_similar_payment_has_used_its_reference`.

## Tests

The model now replays each confirmed form after its claims have expired, and has `a_resend_is_never_rejected_whatever_else_has_its_reference`, `a_rejected_reference_is_never_confirmed_after_its_correction` and `a_resend_beyond_the_last_alias_is_later_open`.
`test_claim_outcomes.py` has the cases on real gateways.

## Cost

Concurrent messages share one lookup every 10 ms. `measure_load` at 1,000 a second for 4 s, three alternating runs of dev builds; validators, gateway and generator shared two cores.

| Payment | p50, ms: before | After | Gateway's CPU, s: before | After |
|---|---|---|---|---|
| With one claim | 427, 435, 414 | 441, 430, 418 | 1.14, 1.11, 1.09 | 1.50, 1.43, 1.48 |
| Without claims | 171, 183, 176 | 196, 193, 201 | 1.10, 1.33, 1.36 | 1.61, 1.64, 1.66 |

On a real network, a payment without claims also waits for the answers of `f + 1` validators, or of all that are listed. If at most `f + 1` are listed and one is frozen, each payment waits 0.6 s for the lookup: the median was 0.78 s in one run of a tester's script. The table precedes KB1080. Rates above 1,000 a second were not measured again.
