# KB76: a validator that is behind serves no chain proof

Found by two model testers, on release 0.3.1.

**Symptom.** A validator with a slow disk followed the chain five slots behind. Its streams had no proof for over 120 blocks, and `/v1/checkpoints` gave 404 for slots that it had shown. A validator that caught up after a pause sent up to 175 blocks without a proof.

**Cause.** The node kept only the newest checkpoint, which was always above its own tip. A stream at the tip considered only the anchor of its last block, which does not exist yet.

**Fix.** The node keeps up to 128 checkpoints, and serves the highest at or below its tip. A stream that has sent `W + 8` unproved blocks sends the anchor of the block `W` back. Both clients already accept a proof of an earlier block.

**Rejected option.** Holding the stream until a checkpoint exists, which would stall readers for the whole catch-up.

**Tests.** `a_lagging_validator_has_the_checkpoint_of_its_tip` and `a_stream_at_a_tip_without_checkpoints_gets_anchors_of_earlier_blocks`. Both testers' scripts pass.

**Cost.** Up to 128 checkpoints in memory, 300 kB at 100 validators.
