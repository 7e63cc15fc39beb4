# KB852: one `Records` message took 170 times its size in memory

**Found by** a model tester. Three messages of 10 MB in all took 1.85 GB of every peer at the default settings, and one took 12.7 GB with blocks of 64 MB.

**Cause.** A message was decoded whole before its lane or any count was checked, under a limit that grows with the blocks. One byte is an `Operation` of about 90.

**Fix.** The tag selects the lane and a size limit before anything is decoded. Only sync replies and proofs keep the lane's limit. `Records` takes at most two records, and only validators' actions, which is all that an honest validator sends.
`Request` checks its count first. Every violation is a ban.

**Not done.** A limit on the operations of a record in a block. A change that fails later still counts among a block's checks of approvals, so skipping it earlier would change execution. Such a record has at most 64 KiB, and one is decoded at a time.

**Tests.** `a_change_in_a_records_message_is_misbehavior_and_is_not_decoded`. `no_list_of_any_message_takes_over_32_times_its_encoding` claims a long list at every offset of each kind of message.

**Cost.** None measured.
