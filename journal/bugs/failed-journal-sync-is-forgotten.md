# A failed sync of the metadata's journal was forgotten at the next start
Status: fixed

**How it showed.** The node was restarted after the failure and went on. After a reboot it would not start, and 40 confirmed saves were
gone.

**Cause.** A failed checkpoint was only logged. The next start read the journal from the kernel's cache, later syncs had nothing to write,
and the site log was purged over the hole.

**Fix.** Whenever a database is opened, its last journal is written anew and synced; that covers the content index too. So is the last file
of the site log. A failed checkpoint now leads to a full sync, which meets the same error and has the store recover at once.

**Test.** `tests/defects/nodes/failed-journal-sync-is-forgotten.sh` failed before and passes now.

**Cost.** A start writes up to one journal of each store (about 64 MB at most) and one file of the site log again. On a copy-on-write file
system that needs free space.

**Review.** An independent review ran one variant, with a kill in place of the first stop, and a power cut with no stop or flush before it. It held. The code was not read.
