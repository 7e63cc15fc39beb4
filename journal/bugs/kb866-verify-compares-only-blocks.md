# KB866: `verify` compared no statement or positions with the other paths

**Found by** a model tester. After an override, the abandoned chain's statement and positions were `verified` beside a data directory of the continued chain, with `all 2 agree`.

**Cause.** Only exports and directories went into the comparison.

**Fix.** `FileComparison` holds the chain hashes of the files' boundary slots, and each block and file is checked against them. Two positions files rarely share a slot, so they must also agree on each cycle that is closed in both.
A file whose last slot no other path has is printed as `NOT COMPARED`, and is not counted as agreeing. Its exit status stays 0, since one run may verify unrelated days.

**Tests.** `positions_are_compared_with_blocks_and_with_positions_of_another_slot`, and the command in `cycles_close_under_load_and_kills_and_their_positions_equal_the_blocks`.

**Cost.** One map lookup for each block. Positions are printed after the blocks are read.
