# KB1002: each reconnection made every origin resend its late batches

- **Found by** a model that read the code.
- **Cause.** Any link reset after a batch was sent counted as its loss, without a backoff. One peer can reconnect before every block.
- **Fix.** The first reset still causes a resend at once. Later ones do so after 1.5 s, which doubles with each.
- **Not chosen.** Resending only if the peer was a relay of the batch: a batch that was sent in a partition lacks exactly the relays that reconnect.
- **Test.** `a_peer_that_reconnects_in_every_slot_causes_few_resends`: 1,187 resends of 451 batches before, and 440 of 473 after.
- **What remains.** Such a peer still has each late batch sent twice.
