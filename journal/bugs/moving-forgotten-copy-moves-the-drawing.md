# If a restored site renames a conflict copy that the fleet has forgotten, the original moves
Status: open

**Found by** an independent test of the fleet's membership.
**How it showed.** A drawing has a conflict copy when the vessel's disk is backed up. The office deletes the copy, and the retention passes. The vessel is restored at sea, and its crew keep their side by renaming the copy to crew.dwg. After the rejoin hull.dwg is gone at every site. The office's drawing, which nobody moved, is now crew.dwg, and the crew's version is a conflict copy of that. The control keeps the default retention.
**Cause,** by reading. From reading the code. For a forgotten version `stand_in` (crates/rules/src/forget.rs) takes branch 0, and `Action::Move` in apply.rs then moves that branch. A copy has the same place as its original, so `from` fits. The vessel also saves its copy again, and the two then contest the new name.
**Fix.** None has been tried.
**Test.** `tests/defects/members/moving-forgotten-copy-moves-the-drawing.sh`, which is expected to fail.
