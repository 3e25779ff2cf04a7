# If a restored site renames a conflict copy that the fleet has forgotten, the original moves
Status: fixed

**Found by** an independent test of the fleet's membership.
**How it showed.** A drawing has a conflict copy when the vessel's disk is backed up. The office deletes the copy, and the retention passes. The vessel is restored at sea, and its crew keep their side by renaming the copy to crew.dwg. After the rejoin hull.dwg is gone at every site. The office's drawing, which nobody moved, is now crew.dwg, and the crew's version is a conflict copy of that. The control keeps the default retention.
**Cause.** An operation finds its branch by the version that it names. A forgotten version counted as the file's first, which is on the original's branch.
**Fix.** A move, a delete or a change of attributes of a fork also says which fork that is (`Action::OnFork`). If the version is forgotten, it applies to that fork, or to nothing. The vessel then saves its copy again, as before. Older entries apply as they did.
**Test.** `tests/defects/members/moving-forgotten-copy-moves-the-drawing.sh`, and `what_is_done_to_a_forgotten_copy_is_not_done_to_its_original`.
**Cost.** A new operation and a new field, from level 4 on.
