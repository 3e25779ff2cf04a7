# An editor behind Samba replaces a version that it never saw, if its connection has ended meanwhile
Status: open

**How it showed.** docs/windows.md admitted it, and a script showed it at e917f73. With one connection throughout, the unseen version stays as a copy.
**Cause.** By the documents: what a client has read is remembered only for as long as its connection lasts.
**Fix.** None yet.
**Test.** `tests/defects/admitted/samba-reconnect-forgets-stale-editor.sh`, which is expected to fail.
**Cost.** None.
