# KB601: `init` skipped its guard if the volume had `lost+found`

- **Found by** a model tester.
- **Symptom.** On a new ext4 volume, `init` exited with 0 for a key whose runtime record showed signatures, and replaced that record. With three of four, a finalized slot got a second block, and its transfer was paid again.
- **Cause.** The guard applied only to a directory without any entry, so that a used directory got the message "is not new". That second check looks only at the validator's own files.
- **Fix.** The guard applies whatever the directory holds.
- **Test.** `init_refuses_a_key_with_a_runtime_record_whatever_its_volume_holds`.
- **Cost.** None.
