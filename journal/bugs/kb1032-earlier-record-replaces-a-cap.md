# KB1032: an unconfirmed record replaced a cap that `set-cap` had confirmed later

- **Found by** a model tester, as a lead: an agent's record can take effect after a halt of any length. That is so, since a record's expiry is compared with the time at which its block was proposed. The manual said "for a minute".
- **Showed as** a cap of 9,000.00 after `set-cap` had confirmed 50.00 with exit status 0, on real processes. The test holds the earlier record itself.
- **Cause.** Records are numbered, so any later record voids or follows an earlier one. But a `set-cap` to the values in force sent nothing, and that is the command by which an officer takes back an unconfirmed cap.
- **Fix.** `set-cap` succeeds only in a state that has its caps and has used the next record number. No record undoes a close or a settlement, so those commands still send nothing if their effect exists.
- **Rejected.** An expiry by the time of the decision: validators do not agree on that time.
- **Test.** `no_earlier_record_replaces_a_confirmed_cap`.
- **Cost.** A repeated `set-cap` signs a record and uses a number. With `--record-number` a repeat sends nothing.
