# KB605: the ceremony accepted a key file that every user can read

- **Found by** a model tester.
- **Symptom.** `genesis deal`, `confirm` and `finish` exited with 0 for a `ceremony-key.json` of mode 0644, which holds the voting key.
- **Cause.** `CeremonyKey::load` lacked the check of the mode that the other loaders of keys have.
- **Fix.** It calls `check_secret_mode`.
- **Test.** `a_ceremony_key_that_every_user_can_read_is_refused`. The test of the samples now loads a private copy, since a checkout keeps no mode.
- **Cost.** Such a file needs `chmod 600`.
