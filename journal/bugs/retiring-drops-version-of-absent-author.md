# Retiring an absent site drops the last copy of an old version whose author is away, and has lost it
Status: fixed

**Found by** trying variants of the fix for [K17](retiring-drops-version-that-site-only-fetched.md). It is no regression.
**How it showed.** Oslo has lost its disks, and is not back. A vessel that alone has Oslo's deleted survey is retired while away, with no refusal.
**Cause.** A member that is away is taken to have what it saved.
**Fix.** See [the proof of bytes](../proof.md).
**Test.** `tests/defects/members/retiring-drops-version-of-absent-author.sh`.
