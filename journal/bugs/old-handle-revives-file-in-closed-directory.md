# A save through an old descriptor brings a deleted file back into a directory that has been closed
Status: open

**Found by** an independent test of a suspicion.
**How it showed.** Bob keeps a script of his own open at a vessel, in a directory of nightly jobs. Ashore, root deletes it and closes the directory (root, 0700). Both have arrived at the vessel, where Bob can no longer enter it. He then writes through his descriptor, and the script is back at every site, executable, with new text. On a local disk he would write to an unlinked file. In the control he opens it anew, and is refused.
**Cause,** by reading. crates/tree/src/local/save.rs: `may_displace` guards only a name that has a holder. A save that revives a file does not look at its directory's present permissions (guessed).
**Fix.** None has been tried.
**Test.** `tests/defects/suspected/old-handle-revives-file-in-closed-directory.sh`, which is expected to fail.
