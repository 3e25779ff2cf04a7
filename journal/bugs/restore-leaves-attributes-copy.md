# `restore --at` leaves a later conflict copy of an attribute
Status: fixed

**Found by** an independent test of the fix for [K145](two-sites-set-one-attribute.md). It is a regression of f4a57ca6, against history.md (Back to a time). Nothing is lost.
**How it showed.** Two sites set `user.note`, one of them on a superseded version. A restore to before both exits 0 and leaves `user.note (conflict 1)`.
**Cause.** `Former` notes what undoes a change in the version seen. The copy is made only in the newest.
**Remedy.** Also note the removal of the copies that the change has made in the branch's newest version.
**Test.** `restore-leaves-attributes-copy.sh`.
**Fix.** [An attribute holds a set of values](../sets-of-values.md).
