# Merging equal files or directories dropped one side's extended attributes
Status: fixed

**How it showed.** Two sites made the same file and folder, and each put a note on them. One site's notes were gone, with no record.
**Cause.** A merged thing showed its first member's attributes alone, and the next change copied those over the others'.
**Fix.** It shows, and keeps, the `user.` attributes of all its members. Where two set the same name, the first to arrive held; [now](merged-file-regains-removed-attribute.md) the greater value does.
**Test.** `tests/defects/saves/merging-drops-attributes.sh` failed before and passes now. The simulator's reference has the same rule.
**Cost.** None known.
**Review.** Run with three sites and nested directories, then a move and an append: no attribute was lost. One that was removed came back: [merged-file-regains-removed-attribute](merged-file-regains-removed-attribute.md).
