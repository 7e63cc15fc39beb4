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

**Remains.** An absence has no proof. If all validators that answer lag or lie, an alias is missed, as if the resend had first arrived then. The model's lookups of aliases can fail, but are never outdated.

## Tests

The model now replays each confirmed form after its claims have expired, and has `a_resend_is_never_rejected_whatever_else_has_its_reference`, `a_rejected_reference_is_never_confirmed_after_its_correction` and `a_resend_beyond_the_last_alias_is_later_open`.
`test_claim_outcomes.py` has the cases on real gateways.

## Cost

Concurrent messages share one lookup every 10 ms. `measure_load` at 1,000 a second for 4 s, three alternating runs of dev builds; validators, gateway and generator shared two cores.

| Payment | p50, ms: before | After | Gateway's CPU, s: before | After |
|---|---|---|---|---|
| With one claim | 427, 435, 414 | 441, 430, 418 | 1.14, 1.11, 1.09 | 1.50, 1.43, 1.48 |
| Without claims | 171, 183, 176 | 196, 193, 201 | 1.10, 1.33, 1.36 | 1.61, 1.64, 1.66 |

On a real network, a payment without claims also waits for the answers of `f + 1` validators, or of all that are listed. If at most `f + 1` are listed and one is frozen, each payment waits for that one's lookup timeout of about 2 s; this is from the code. Rates above 1,000 a second were not measured again.
