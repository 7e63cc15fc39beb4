# KB88: smaller faults of storage

Found by model testers on release 0.3.1. The tests are in `crates/storage/tests/storage`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A removed `index/` or free WAL file stopped a running validator | Writes assumed that both exist | They are created again. The next start finds missing tables or records as before | `removed_index_directory_and_wal_file_are_created_again` |
| One flipped bit in `identity.json` prevented every start | One copy without a checksum | It is rewritten if the WAL's file names have the configured owner. A damaged version number is still refused, since a later release may have written it | `damaged_identity_is_rewritten_only_if_the_wal_has_the_configured_owner` |
| An S3 outage of some requests counted as damage | Every 404 was a lost object if a second request found the bucket | Only the code `NoSuchKey` is | `status_404_is_damage_only_with_the_code_no_such_key` |
| Each failed fsync in a directory store left a copy of the segment | `object_store` gives up the staging path before it syncs | An upload first removes the staging files of its name | `upload_removes_the_staging_files_of_failed_uploads` |
| A configuration proof of another network was served for ever | Its checksum covers only its number, and a stored proof was never replaced | A start forgets proofs that do not follow from the genesis, and a verified proof replaces one of another configuration | `configuration_proof_of_another_network_is_not_served_and_is_replaced` |

One part was an error of the manual: `docs/api.md` gave the limits on incomplete TLS handshakes as 1,024, and 768 for one address. It was corrected to 640 and 480, which the code enforces.

`verify DIRECTORY` also accepted a backup without its WAL, index and configuration proofs. It still checks only the blocks, and now prints that.

## Case

The testers' six cases for these faults pass.

## Cost

An S3 server that reports a missing object without `NoSuchKey` is treated as failing, so nothing is uploaded to it. SeaweedFS sends the code.
