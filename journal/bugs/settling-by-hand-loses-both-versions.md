# One site deleted the copy, another the original, and both were gone
Status: fixed

**How it showed.** It took a copy that had been saved once more. No version and no record was left.
**Cause.** A copy outlived another site's delete only through the move that pinned it, and one that was pinned already got none.
**Fix.** See [deleting-the-copy-at-two-sites-deletes-the-file](deleting-the-copy-at-two-sites-deletes-the-file.md). Pinned copies with shortened names
are now found too.
**Test.** `tests/defects/fleet/settling-by-hand-loses-both-versions.sh` failed before and passes now. Also
`two_sites_that_each_delete_one_side_by_hand_each_keep_the_other`.
**Cost.** As there.

**Review.** An independent review settled in eight more ways: three sites that each kept another of three sides, `mv` or `cp` over the
original, `resolve` against `rm`, a copy that was renamed before or after its original went, and `rm -r` at a third site. A version was left
each time, and all sites agreed.
