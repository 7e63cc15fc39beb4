# KB32: a quorum of empty directories forks where a halt is promised

Found by three model testers independently, on release 0.3.1.

**Symptom.** Three of four validators started with empty directories, as after a volume was not mounted. They finalized other blocks from slot 1, with `/readyz` at 200, and the same signed bytes took effect in two chains.

**Cause.** An empty directory was a first start. The three answered each other's rejoin without a watermark, which completed it before the intact validator answered.

**Fix.** That of [KB31](kb31-fork-by-an-ended-set.md): an empty directory is lost state unless `delmora init` created it. The three wait for `q` intact peers, so the chain halts.

**Rejected option.** Ignoring the answers of validators with lost state: with two of four lost, an intact validator would never be ready after a restart.

**Tests.** `a_quorum_of_lost_disks_halts`. The mutation `trust-empty-directory` restores the old rule, and the same schedule then violates an invariant. Both testers' scripts end in a halt with one chain.

**Cost.** With more than `2f` lost disks, those validators answer no client until an override.

**Campaign.** One seed in four now ends with successive replacements or with the loss of any number of disks. 5,900 new seeds passed, 1,600 of them with changes of the configuration; 1,400 ran on the final rules.
