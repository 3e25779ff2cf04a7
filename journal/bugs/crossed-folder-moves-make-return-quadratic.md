# Crossed moves of folders made a return quadratic

Status: tried and failed

**Found by** a tester: `tools/bench/stalls/crossed-folder-moves-make-return-quadratic.sh`. Two sites moved 10,000 pairs of folders into each other, and the vessel took in 220 entries a second.

**Cause.** If a commit moved any directory that a tentative move had read, all tentative moves were redone.

**Fix.** Only the moves of the directories that are or were above it are redone (`replica/src/replay/above.rs`). [Why that is enough](../bounded-replay.md).

**Test.** `both_move_folders_into_each_other` in `tools/sim/tests/all/returns.rs`, and the one after it. The script itself [still fails](../bounded-replay.md#measured) its comparison with shore, where nothing moves.

**Cost.** None that was measured. Nothing new is stored.
