# Payment identity in the client

## Problem

The client of 0.4.0 searched history for earlier uses of each id: 1,988 lines, a budget beyond which it paid anyway, and a horizon. Under version 4 the ledger decides
(`identity-rules.md`), so those searches go. Three things remain that the ledger cannot know: what version 3 paid and forgot, which of two such payments a question is about, and how to stay safe before the switch.

## One rule for a use

`IdUse::classify_payment` in `types` compares one use of an id with one payment: cancelled, conflict, paid before its date, or finalized. Submissions, lookups, the statement and `reconcile` all call it.

- A use with the deadline of the payment's first date is this payment even if its block is stamped before that date. Otherwise a client whose clock is ahead would get `paid_before_date` for its own renewal.
  That was too narrow: the model test found a *renewal* that was stamped before the first date, `finalized` for one machine and `paid_before_date` for another. Now any later deadline counts too, if the block is at most ten minutes before the date.
  Without that bound, yesterday evening's payment with a stated deadline of a whole window would pay today's row.
- The timestamp alone gave a wrong answer without any fault: yesterday's `DAILY-SWEEP` takes effect today, and today's is then `already_finalized`. With a stated date, a use with an earlier date's deadline is therefore `paid_before_date` whenever it was stamped.
  Exempting renewals was tried, since an own first attempt with a short stated deadline has the same bytes. But renewing today's file then turned that final answer into a false confirmation. So a row whose stated deadline is raised or removed is `paid_before_date`, as in 0.4.0.
  A plain submission is exempt, because retries with deadlines from the clock are common there. It cannot tell the two apart, so a recurring reference must include its period.
- 0.4.0 took a transfer without a deadline, as of release 0.1, for the payment of any date. It is now `paid_before_date` like any other earlier use: January's `RENT` does not pay February's.

## Receipts of versions 2 and 3

Such a receipt does not show that its id has no other use. If `RENT` was paid with 100 in January and 110 in February, the import keeps February's entry, and January's row would turn from `finalized` into `conflict`.

| Option | Result |
|---|---|
| Trust the ledger's entry | A final answer changes at the migration, and a faulty validator chooses between `finalized` and `conflict` |
| Keep 0.4.0's proofs: retention, `repeat_receipt`, absence | They decide one attempt's bytes, not the payment. A renewal's first attempt can still be the paid one |
| **Read the debtor's statement, unless the receipt already says `finalized`** | It lists all uses. `finalized` needs one receipt and can never be contradicted, so the common case reads nothing |

If the statement is over the limit, or the certificate may not read it, the second option is the fallback, and otherwise the answer is open. Under version 3 an answer also stays open while the attempt's deadline is beyond the retention, because an old client could still pay it.
After the switch that is impossible: the id is refused until the migration, which imports it.

**Limit.** Under version 3, a client of 0.4.0 with `reuses_ids` can pay an id again after this client has reported a conflict. That answer stays true for its attempt.

## Before the switch

If the statement lacks an id through a slot whose successor starts at `s`, every later use is remembered until `s + w`. So an attempt with a deadline up to `s + w` is safe to send without a current block.
With deadlines of 7/8 of a window, a client extends its cache once in nine hours, and a submission costs one map lookup.

A dated id needs no check if its deadline lies between its time and its range's end: it is then applied at most a window before its time, and so remembered until a window after it. That holds whatever the client's clock says.
Clamping other deadlines was rejected for plain submissions, since it signs bytes that the caller did not give.

A configuration is proved before its first slot. So the client skips the check only after it has a proof of a slot of version 4, and not when it learns of the switch.

The length of a statement is in the first frame of any range. The client reads that first, so a member with a billion transfers gets its error after two requests.

## Migration

It imports every id that is not dated, and every UUIDv7 whose block is outside its range on either side. Those paid up to a window early are still in the index, but the absence of a whole id is searched only in its range, so they need the import too.

Progress markers cost quota and a drained pipeline, so there is one for each 50,000 imports or 1,000,000 debits. A marker every second was rejected: under a small quota it would use up the reserve that the final marker needs.
The wait for a migration is outside `submit_timeout`, or a command would end, and with it the migration, every minute.

One validator's `unmigrated` starts the check at once, because collecting `f + 1` refusals for each of 60,000 open transfers would cost 34 times the traffic. After the check it is a refusal like any other, so a faulty validator delays a transfer by one lookup.

## Absences

With a quorum behind each absence (T1), the proof of a block of the last minute adds nothing: a quorum of retired keys can forge that block too. It is deleted, so `expired` no longer depends on a halt or on the client's clock.

## Measurements

`time_operations` with 100,000 transfers, release builds, alternating, against one devnet of 0.4.0 on three shared cores at a load average of 40:

| Client | Submit, wall | Submit, CPU | Look up, CPU |
|---|---|---|---|
| 0.4.0 | 2.74, 2.70, 2.77 s | 2.66, 2.75, 2.73 s | 0.41, 0.39, 0.41 s |
| This one | 2.80, 2.79, 2.70 s | 2.83, 2.83, 2.83 s | 0.38, 0.37, 0.38 s |

That is about 1 µs more CPU for each submission, or 3%. On real processes, the first submission after the switch took 9.3 s, with the migration of 150,003 ids, in a development build on the same cores.

## Disabled rules

The statement check, its recency, the import of early UUIDv7s, the statement's decision between two uses, the cancellation of a renewal's id and the tolerance of `f + 1` attestations each fail a test when disabled.
A progress marker that is signed before its imports have receipts first failed none, because the crash test delivered every withheld import in the end. It now also runs with those imports lost.

The mock had hidden one fault that real processes showed: validators' history let the import of an id's first use hide the receipt of its second. The client's answer was `indeterminate`, not wrong.

## A final expiry beside a paid renewal

A model tester submitted a stored, signed transfer again after its renewal was paid, and got `expired` as a final answer. Only the calls on whole payments looked for the derived id.
`look_up_transfers` now takes their path, and a signed submission looks up the renewal before it calls an expiry final. That costs one lookup for each such expiry.
The absence of a renewal has no proof, and another process can still send one, so only `cancelled` excludes it.

The same tester paid `INV-1` and `INV-1 ` through Python's `make_dated_id`. It now refuses what `derive_transfer_id` refuses or normalizes. Normalizing would have given Python and Rust different ids for one text.
