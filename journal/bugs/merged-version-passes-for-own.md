# A stale editor replaced a version that two sites had chosen
Status: fixed

**How it showed.** `NoLostSave`, once, in seed 3 of `fleets::short_seeds_keep_every_promise`. Two sites each kept the same conflict copy. At one of them an editor then
saved what it had loaded from the other side, and the chosen version was in no file.

**Cause.** The two choices are two versions with the same bytes, which are shown as one file. A save was stale only if *all* of a file's versions were from other sites,
or none descended from what the editor had read. Here one was its own site's, and the other did descend from that.

**Fix.** One version from another site is enough (`tree/src/local/stale.rs`).

**Test.** `editors::a_version_that_two_sites_chose_is_not_replaced_by_an_editor_of_the_other_side` in the simulator failed before and passes now. It follows the record
of that run, which cannot show what the nodes held, so the match is by its story.

**Cost.** A conflict copy where there was none.

**Review.** The fix holds for a quick save in each of five ways. A slow save, or a colleague's patch of the merged file, still lost the version:
see [stale-editor-replaces-patched-version](stale-editor-replaces-patched-version.md).
