# A save through an old descriptor brings a deleted file back into a directory that has been closed
Status: fixed

**Found by** an independent test of a suspicion.
**How it showed.** Bob keeps a script of his own open at a vessel, in a directory of nightly jobs. Ashore, root deletes it and closes the directory (root, 0700). Both have arrived at the vessel, where Bob can no longer enter it. He then writes through his descriptor, and the script is back at every site, executable, with new text. On a local disk he would write to an unlinked file. In the control he opens it anew, and is refused.
**Cause.** A save that revives a file did not look at its directory's present permissions.
**Fix.** An open file remembers its writers' groups, and which directories refused them at the `open`. If another refuses them by the time of such a save, it goes to
`Recovered/` (crates/fs/src/open/reach.rs). A save at a site that has not heard of the closing still stands (K55).
**Test.** `tests/defects/suspected/old-handle-revives-file-in-closed-directory.sh` and `old-handles-save-is-kept-outside-closed-directory.sh`.
**Cost.** Each `open` for writing, but root's, reads the caller's groups and the directories above the file. It was not measured. An NFS server opens as root, so its handles are not judged.
