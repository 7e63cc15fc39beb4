# KB99: `configuration suspend` trusted validators that lag

**Found** by two model testers, on real processes. With two of three listed validators cut off from their peers, `suspend` never suspended the member. If they had missed a resumption, it printed "verified" for the earlier suspension, and the key kept paying. `set-address`, `propose`, `show` and `submit` used the same status.

**Cause.** The client took the median of the first three change statuses, signed its change count, and counted any acceptance as success. It reported success once its last known configuration had the effect, however old that was. Of two statuses it took the higher, so one liar blocked a suspension.

**Fix.** `governance/statuses.rs` asks every listed validator, and drops statuses below the highest proved slot. Each remaining validator gets the record for its own status. Success needs the proof of a slot that is stamped after the call: its `configuration_hash` names the last scheduled configuration, and the proved history must contain that one.

**Rejected.** Signing every stated count at once: a liar would collect suspensions that become valid after later changes. A count above the lower median is signed only after a window and 3 s without a proof.

**Tests.** `lagging_endpoints.rs` in `crates/delmora/tests/testbed`.

**Remains.** No proof covers the change number. Liars that are half of the current listed validators can make `show` and `propose` use a false one, which yields a proposal that cannot be executed, and can delay a suspension by that window.

**Cost.** A hung listed validator adds 2 s to each poll. Repeating a finished command fails in a halt, or if this machine's clock is ahead by more than `--timeout`.
