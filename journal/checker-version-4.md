# The test harnesses in protocol version 4

## Problem

The checker, the testbed and the upgrade tests assumed that an id is forgotten after a window. The production binary also linked the testbed.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where does the testbed live? | A second binary; a cargo feature | A default feature, so that documented commands keep working. `tests/production_build.rs` checks the crates, the features and the `DELMORA_` variables of a build without it |
| How does the checker reach version 3? | The binary of 0.4.0; a `devnet` option; a rewritten genesis | The test rewrites the genesis and runs `init`. No option exists only for a test, and the suite needs no old binary |
| Who migrates the checker's member? | `delmora transfer migrate`; the checker itself | The checker, from `encodings.md`, so that the import rules have a second implementation |
| Is an id that a migration omits a violation? | The ledger's outcome is correct by its rules | Yes. It is a second payment, and it shows a wrong client |
| How is a migration interrupted? | A timed kill; a small allowance and a kill | The allowance. A timed kill can arrive after the last marker, and then tests nothing |
| Quotas of benchmarks | One value in each scenario; a computed one | Computed, because `--rate` and `--duration` change the need |
| Old record files | Keep formats 2 to 5; one format | One. Removing a variant renumbers the others, so the format is now 6 |

## Wrong guesses

- A forged transfer is always `rejected`. Validators answer `over_quota` and `unmigrated` before they check the signature. The checker now requires a cause in the chain for those answers.
- A paid file with a new date is always `paid_before_date`. In version 3 it is `indeterminate`, and a UUIDv7 is `already_finalized` under any date.

## Not checked

`encodings.md` specifies neither governance records nor the preimage of `schedule_hash`. So the checker cannot follow `set_id_limits`, or compare the members' counts and the permanent log.
