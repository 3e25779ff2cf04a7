# Retiring an absent site dropped the last copy of an old version that another site had saved
Status: tried and failed

**Found by** a reading of the admitted limits (K17).
**How it showed.** A vessel alone had a deleted survey, whose author had lost its disks. `site retire` exited 0 while the vessel was away.
**Cause.** The primary cannot know what an absent site holds, and counted only what that site had saved.
**Fix.** Counting every version that its connected author lacks [refused all retirements of absent sites](retiring-is-refused-for-versions-site-never-had.md) once a disk had been tight, and was undone. A fix needs to know what the absent site can have fetched.
**Test.** `tests/defects/members/retiring-drops-version-that-site-only-fetched.sh`, which is expected to fail.
