# A save that also changed the group lost the set-id bit
Status: fixed

**How it showed.** Root renamed a set-group-id tool over its last build, which had another group. Or it rewrote that, and set the group and the bit, in one draft. Every call succeeded, and the file then had mode 755. A tester found it by reading. 0ec16ca0 lacks the bug.
**Cause.** The mode was the same before and after, so only `Entrust` could give the bit back. That demanded the group of the version before, as well as the one meant.
**Fix.** Only the user and group that the author meant count. The bytes are the author's own, and a bit that another site has removed is still not given back.
**Test.** `tests/defects/access/save-with-new-group-loses-set-id-bit.sh`.
