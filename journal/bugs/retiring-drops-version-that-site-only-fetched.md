# Retiring an absent site dropped the last copy of an old version that another site had saved
Status: fixed

**Found by** a reading of the admitted limits (K17).
**How it showed.** A vessel alone had a deleted survey, whose author had lost its disks. `site retire` exited 0 while the vessel was away.
**Cause.** The primary cannot know what an absent site holds, and counted only what that site had saved.
**Fix.** A version that no site within reach has also counts if its author is connected, and so is known to lack it. One whose author is away too is taken to be there.
**Test.** `tests/defects/members/retiring-drops-version-that-site-only-fetched.sh`.
**Cost.** If the sites within reach have all given up or lost some version, retiring an absent site needs `--lose-history` even if it never had that version.
