# KB853: one sync reply took gigabytes of an observer

**Found by** a model tester, with the message of KB852 as a reply of 24 MB, and in the audit of `journal/peer-inputs.md`.

**Cause.** The observer decoded any message before it required a sync reply, and read up to 141 MB for each of its open requests, whatever the configuration.

**Fix.** It decodes as the sync lane does, and reads at most the highest `max_sync_bytes` of the proved configurations. After a longer reply it asks that source for proofs, since a later configuration can have a higher limit.

**Test.** `a_sync_reply_over_the_limit_of_a_peer_message_is_not_read`, and those of KB852.

**Cost.** One request for proofs after a reply that is too long.
