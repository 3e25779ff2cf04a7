# A new mode was shown on the old, private bytes
Status: fixed

**How it showed.** Alice cleaned her 0600 tender and made it 0644. At a vessel the mode arrived before the bytes.
**Cause.** The version that had landed was shown with the branch's newest attributes.
**Fix.** Attributes belong to versions. See [No outcome widens access](../private-work.md).
**Test.** `tests/defects/access/incoming-version-opens-private-bytes.sh`, which was written to show it at 0e48e28, and holds since 11c8d10.
**Cost.** Stored rows and messages changed shape.
**Review.** Run, with the new bytes held up by a cut: the file opened by `chmod`, `chown`, `chgrp` and an access list, under a lock, with a third version, and by moving
it or opening its folder. Bob could read nothing, also through the history, `truncate` and `O_TRUNC`. But a rename to `.bak`, an exchange and `resolve` got a withheld
version out: [withheld-version-escapes](withheld-version-escapes.md).
