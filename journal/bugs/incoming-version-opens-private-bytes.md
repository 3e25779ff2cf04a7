# A new mode was shown on the old, private bytes
Status: fixed

**How it showed.** Alice cleaned her 0600 tender and made it 0644. At a vessel the mode arrived before the bytes.
**Cause.** The version that had landed was shown with the branch's newest attributes.
**Fix.** Attributes belong to versions. See [No outcome widens access](../private-work.md).
**Test.** `tests/defects/access/incoming-version-opens-private-bytes.sh`, which was written to show it at 0e48e28, and holds since 11c8d10.
**Cost.** Stored rows and messages changed shape.
