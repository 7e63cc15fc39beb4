# KB608: eviction into an unmounted directory, and a deleted runtime record

A model tester saw each once.

## The mount point

- **Symptom.** With `url` at the mount point itself, and an empty directory in its place for 90 s, all four validators evicted into it. They lacked 1,792 slots once the original was back.
- **Cause.** Any directory at the path counted as the store.
- **Fix.** The first contact writes a random `store-id` beside the objects, and `cold-store.json` in the data directory. Another directory then counts as a missing one: no upload, and no damage. An upload checks before and after.

| Case | Rule |
|---|---|
| A store of an earlier release, or a new `url` | Accepted if it has this validator's subdirectory, or nothing was evicted yet |
| The same directory, emptied | Accepted by its inode number and birth time, so lost objects are still restored without an operator |
| A new volume, or a backup from before one | It equals an unmounted one in every input, so an operator creates an empty `store-id` |
| An empty `data_dir` | Nothing is known of it, so it is accepted. Until it has received data, it gives way to a directory that has some: a model tester showed that the first version refused a volume which was mounted 3 s after a lost disk's start |
| A bucket | Not checked: no mount hides its objects, and a missing bucket is an error already |

The subdirectory alone was rejected as the marker, since one start without the volume would leave it in the mount point for ever.

- **Tests.** `an_empty_mount_point_receives_nothing`, `another_directory_is_refused_before_the_first_eviction_until_an_operator_accepts_it`, `a_new_url_is_refused_until_it_has_the_evicted_objects`, `a_volume_with_objects_is_accepted_after_a_first_start_without_it` and `an_emptied_directory_is_restored_without_an_operator`.
- **Cost.** One small read in each check of the directory, and one step after the loss of a cold volume.

## The record

- **Symptom.** A record that was deleted while its process ran was not written again, so the next crash of three processes, with the fourth absent, waited for `resume`.
- **Cause.** The process kept writing to the unlinked file.
- **Fix.** Four times a second it compares each path with its open file, writes the record again if they differ, and logs that.
- **Tests.** `a_deleted_record_is_written_again` and `a_quorum_restarts_alone_after_a_cleanup_of_its_records_and_a_rename`.
- **Cost.** Two `stat` calls on a tmpfs for each path and check.
