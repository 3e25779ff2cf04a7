# A restored site's new save became a conflict copy of the one that it had overwritten
Status: fixed

**How it showed.** In 12 of the simulator's 3,000 seeds, once [its excuse](../excuses.md) was narrowed. A backup had caught a save as a draft. The restored site saved that file again before
it had reached another site. The earlier version then came back and took the name. Nothing was lost.
**Cause.** A call ends the doubt about a draft, and the two saves are sealed as one. That has not seen the first sealing.
**Fix.** The site notes the place and the bytes that such a call replaces (`tree/src/local/overtaken.rs`). When it has heard of its own past, and a version of its own has come back with just those,
it saves the newer bytes on that one too, so that the two merge. If the call left the name empty, it deletes that version. Unlike [withdrawing](../lost-saves.md#withdrawing-has-gone), it removes only bytes that
a program here had seen and removed, and by ordinary operations.
**Test.** `tests/defects/recovery/restored-site-copies-draft-that-it-overwrites.sh` failed before, and passes now. `backups::a_draft_that_is_replaced_or_removed_*` in `crates/sim` has variants.
[Some cases remain](restored-site-repeats-unheard-draft.md).
**Cost.** One more row, so the data format has changed, and one more look for it in each call. The conflict may show for a moment.
**Review.** An independent review read the change and found no fault. It ran no variants.
