# Retiring an absent site dropped the last copy of an old version that another site had saved
Status: fixed

**Found by** a reading of the admitted limits (K17).
**How it showed.** A vessel alone had a deleted survey, whose author had lost its disks. `site retire` exited 0 while the vessel was away.
**Cause.** The primary cannot know what an absent site holds, and counted only what that site had saved.
**Tried.** Counting every version that its connected author lacks [refused all retirements of absent sites](retiring-is-refused-for-versions-site-never-had.md) once a disk had been tight, and was undone.
**Fix.** The primary asks each author within reach which of its old versions it has *lost*: it should have them, by the rule that `node remove` uses, and does not. Each site
records what its full disks gave up, so those do not count. If no site within reach has a lost version, the retirement is refused. Other sites are asked from level 4 on.
It stays open for [an author that is away too](retiring-drops-version-of-absent-author.md), and for what a full disk gave up.
**Cost.** A new question between sites. While a version is lost everywhere within reach, and until it is forgotten, an absent site is retired only with `--lose-history`, even one that never had it.
**Test.** `tests/defects/members/retiring-drops-version-that-site-only-fetched.sh`.
