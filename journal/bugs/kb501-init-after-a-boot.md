# KB501: `init` accepted a key that had signed before a boot

Known from the runbook's warning. A model tester showed it: three of four validators lost their disks and runtime records, ran `init`, and finalized a second block for a slot while the fourth was down.

`init` is an operator's statement, and only the runtime record could contradict it. Its own record then let the validator sign without its silent peers. Three further checks now apply:

| Check | Effect | Absent if |
|---|---|---|
| A file `KEY_FILE.signed`, written after the first signature | `init` refuses | The key's directory is read-only, as under the systemd unit, or was restored without it |
| The watermark in the cold store ([KB31](kb31-fork-by-an-ended-set.md)) | The start has lost state | There is no cold store |
| The first record confirms no validator of the genesis over an hour after the genesis time | A quorum needs the other validators, which expose it, or `resume` | The chain is under an hour old, or every validator ran `init` again |

**Tried and undone.** A late `init` wrote no record at all, so that a whole set needed `resume` too. That also stopped every first start over an hour after the genesis time, which `ceremony.md` permits:
`verify_distinguishes_another_chain_from_an_outage`, whose genesis is a year old, never became ready.

**What remains.** Without the file and the cold store, a whole set that runs `init` again has the inputs of its first start. So has a quorum in the first hour, while the others are silent.

- **Tests.** `init_refuses_a_key_that_has_signed_before_a_boot` and `a_quorum_that_is_initialized_over_an_hour_after_the_genesis_time_waits_for_the_others`.
  `a_quorum_that_is_initialized_again_in_the_first_hour_signs_nothing` is expected to fail. Three tests that fork a chain by this bug now delete the file first.
- **Cost.** A first start over an hour late, with a validator missing, needs `resume`.

## The marker under systemd

The shipped unit makes the key's directory read-only, so the documented deployment never had `KEY_FILE.signed`, and said so only at the debug level. The unit now creates the empty file and makes it alone writable, and a failed write is a warning.
`the_unit_lets_the_validator_mark_the_key_of_the_example_config` and `an_empty_marker_refuses_nothing_and_is_written_in_place` cover both halves. The unit passes `systemd-analyze verify`, and was not run under systemd.

No further rule can help. If the marker, the runtime record and the cold store are all absent, each host has exactly the files of its first start, and in the first hour also a clock of that time. A first start must sign once a quorum runs.
