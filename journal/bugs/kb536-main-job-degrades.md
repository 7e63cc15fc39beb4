# KB536: the main job degrades after 20 s

- **Found by** a model, in the measurements of release 0.5.0.
- **Symptom.** `delmora bench healthy --signing bundle --duration 60` has a p99 of 1.1 to 6.4 s, against 0.6 s in its first 20 s.
- **Cause.** 100 validators must write about 420 MB/s to one disk, which has periods of 320 to 490 MB/s and slow flushes. Plain appends show the same periods.
- **Open.** [The journal](../main-job-disk.md) has the measurements and the remedies that failed. With single signatures the cores are the limit.
- **Tests.** Only the benchmark shows it.
