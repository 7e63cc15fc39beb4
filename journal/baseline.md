# Baseline

The tag `baseline` is commit `9f76fc1`, the first version that ran the main job on both paths. Where the tag is missing: `git tag baseline 9f76fc1`.

100 processes on one 32-core machine at 15,000 transfers a second, one run each:

| Scenario | Result |
|---|---|
| `healthy`, 60 s | p50 3,173 ms, p99 6,489 ms, 23.5 cores, no unfinished transfer |
| `region-outage` | p99 12.6 s |
| `laggards` | p99 13.1 s |
| `fallback-storm` | Filled the disk before it finished |

`docs/performance.md` of commit `35d67db` compares it with that version on 100 real machines.
