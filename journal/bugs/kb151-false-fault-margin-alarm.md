# KB151: `configuration submit` named a running validator as unresponsive

- **Found by** a model, when `a_stalled_key_generation_is_cancelled_and_its_keys_join_later` failed in 3 of 30 runs on a loaded machine.
- **Symptom.** "The validators [6, 7] of the new set do not respond", while validator 6 ran. With one such validator of four, the exit status was a false 3.
- **Cause.** The command took one status, a slot after the handover. Peers report at most every 500 ms, and the status shows a snapshot that is up to 250 ms old.
- **Fix.** It names only the validators that nine polls in 4 s all list.
- **Test.** `a_validator_whose_first_status_is_late_counts_as_responsive`.
- **Cost.** `submit` takes 4 s longer if a validator of the new set is down.
