# KB227: the upgrade steps let leaving validators stay on 0.3.1

**Found by** a model tester who followed the changelog.

**How it showed.** One of four validators of 0.3.1 was upgraded, with one wrong byte in its archive, and the other three were removed. They reported `retired` after 0.3 s and
were stopped, so the damaged block was lost. That is [KB35](kb35-retired-too-early.md).

**Cause.** The leaving process decides that it has retired, but the changelog required the upgrade only of the new set. `docs/configuration.md` had the right rule.

**Fix.** The step names both sets. In the tester's control, upgraded leavers wait 3 s and the block is repaired. Only text changed, so there is no test and no cost.
