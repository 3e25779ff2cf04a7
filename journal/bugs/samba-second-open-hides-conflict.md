# Through Samba, a second open hid that the client had not seen a version
Status: fixed

**How it showed.** A client kept a drawing open, opened the name again to save, checked four bytes and wrote. Another site's version was replaced with no copy.
**Cause.** The first read took the handle's basis away, even where it did not count as seeing the version.
**Fix.** Only a read that counts does.
**Test.** `tests/defects/saves/samba-second-open-hides-conflict.sh`, which failed before and passes now.
**Cost.** None known.
