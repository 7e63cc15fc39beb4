# Payment identity in protocol version 4

## Problem

The ledger of versions 2 and 3 forgets an id after a window. Clients compensated with searches of history, local
records and guesses about files: 4,670 lines in two languages, and nine known issues that could pay twice.
The design (rules I1 to I6, F1 to F4, T1, T2) moves the decision into the ledger. This entry fixes the interfaces
between the ledger, the API and the clients, and lists where they depart from that design. `docs/encodings.md` is normative.

## Ids

| Kind | Recognized by | Remembered |
|---|---|---|
| Dated | A UUIDv7 with time `t`. Its *range* is `t - w/8 ..= t + 7w/8` | Until after its range, outside of which it never takes effect |
| Reserved | A UUIDv8 whose first four bytes are `de 10 4a 04`. Only version 4 derives these: batch markers, renewals, migration markers | For ever; counts against the quota; needs no migration |
| Permanent | Everything else | For ever; counts against the quota; needs the member's migration |

The design said "ids that only version 4 can derive" without a way for the ledger to recognize them. Hence the prefix. It leaves 90 bits of hash,
and ids collide only within one debtor.

## Markers

A marker has the layout of a transfer body, so bundles, batches, receipts, JSON and the index need no second type. Its `currency` starts with `#`,
which version 3 cannot decode. `creditor_member` is the debtor, the amount is 0, the accounts are empty, and `remittance` is its payload in lower-case hex.
Decoders accept only this canonical form.

| `currency` | Marker | Id | Payload |
|---|---|---|---|
| `#CA` | Cancel | The payment's id | None |
| `#BA` | Batch (F2) | Reserved, from the name and the marker's number | `row_count u64 ‖ digest (32)` |
| `#IM` | Import | A fresh dated id | 1 to 50 of `id (16) ‖ slot u64 ‖ fingerprint (16)` |
| `#PR` | Migration progress | Reserved, from its number | `slot u64`, through which all ids are imported |
| `#MI` | Migrated | Reserved, a constant | None |

A marker that uses its id has the outcome `marked`, not `applied`. So it is in no statement, total or list of transfers without any filter,
and no verifier can take its receipt for a payment's.

**Imports depart from the design,** in which an import uses the imported id. Its entry would then name the original's slot, so the import's own receipt could
not be found again, and a client would have to believe one validator that it was imported. A false claim would forget an id. With its own dated id, an import is an
ordinary body for the API and the data path, and its receipt proves it. Its effect on the named ids is a list of *extensions*, which blocks already store.

- For each named id, the new entry is permanent. It has the slot and fingerprint of the existing entry or of the import, whichever slot is higher, so the order of imports does not matter.
- An import ignores an id whose slot does not precede version 4, and is otherwise all or nothing. Every extension counts against the member's allowance, not its quota, also one that only raises a slot: otherwise one member could grow the permanent log without bound.
- `#MI` takes effect with the outcome `marked` or `conflict`, so a body that took its id cannot block the migration. After it, an import changes nothing. A false import can only leave that member's own id without a receipt.

The design exempts a member that "had sent nothing". The state of version 3 has only the length of a statement, so the exemption is for an empty statement at the
switch, for members that join later, and for a genesis of version 4. A member that only received submits `#MI` at once.

## Outcomes

In a block of version 4 that is stamped `T`, the first matching row applies.

| Condition | Outcome | Uses the id |
|---|---|---|
| No deadline, the deadline is before `T`, or a dated id's range ends before `T` | `expired` 3 | No |
| The deadline is after `T + w`, or a dated id's range starts after `T` | `early` 4 | No |
| An entry counts | `duplicate` 1 or `conflict` 2, by its fingerprint | No |
| A permanent id of a member that has not migrated | `unmigrated` 7 | No |
| Not dated, and the member's count has reached 7/8 of its quota, or all of it for a marker; or an import beyond the allowance | `over_quota` 6 | No |
| Otherwise | `applied` 0, or `marked` 5 for a marker | Yes |

`ExecutionSummary` keeps its encoding, so receipts and proofs do. The preimage of `schedule_hash` gains one salted hash of the members' counts and the head of the permanent log.
A record of that log is `previous head ‖ slot ‖ the slot's permanent index updates`, for each slot that has any.

Quotas and allowances are set by `Operation::SetIdLimits`, and are no part of `Configuration`. A field there would change `configuration_hash` in the slots
between the scheduling and the switch, in which a validator may still roll back to release 0.4.0: the fault of KB295.

A model test compares execution with a map that forgets nothing, across the switch. Its one failure, seed 35, was first taken for a fault of imports. The fault was in when
the model made entries visible. Nine mutations of the rules each fail a test.

## Answers

| API status | Code | Proof | Final |
|---|---|---|---|
| `finalized`, `conflict` | 0, 1 | The receipt of the body that used the id | Yes |
| `cancelled` | 8 | The receipt of the id's `#CA` marker | Yes |
| `expired` | 2 | An absence, attested by a quorum (T1) | Only if it is the absence of the whole id |
| `over_quota`, `unmigrated` | 9, 10 | None needed | No |

The result of a submitted marker is `finalized` if that marker used the id (for `#CA`: `cancelled`), and `conflict` with the other body and its receipt otherwise.

An `AbsenceClaim` with `expires_at_ms = WHOLE_ID` states that a dated id's range has ended and that it never took effect. Validators attest it only in version 4, and only if the
range starts after the switch or the member has migrated: version 3 could pay a UUIDv7 outside its range. Every other claim is about one attempt.

Clients keep the documented word `expired`, and say whether it is final: `Resolution::Expired { is_final }`, `Result.is_final` in Python, and in the commands exit status 3 instead of 1, with a reason
that says to renew or cancel. `Resolution::Duplicate` stays for the commands' `paid_before_date`: equal content was paid before this attempt's date. Without it, a program that pays
`RENT` every month would be told that February is paid.

## Before the switch

Clients of 0.4.0 cannot follow the switch, so banks install the new ones first, on a network of version 3. There a dated id is safe if its deadline is within its range.
For any other id the client consults the member's verified statement, with the reader that the migration uses.

## Limit

Version 3 may have paid a UUIDv7 over a window *before* its own time, under an explicit deadline. Until its member has migrated, version 4 pays that id again in its range.
Refusing it would need the migration before every dated id, and would stall every member at the switch.
