# A restored site deleted a new file that had been moved and moved back
Status: fixed

**How it showed.** Seed 2720000448 of the simulator broke `NoLostSave`, at 51a61d31 too.
**Cause.** After a crash, a rename overtook a draft in doubt, and the site noted that any equal version which came back to the old name was to go. That note was then backed up.
Once restored, it met a version that had been logged *after* the rename, and deleted it.
**Fix.** A note that has been through a cold start applies only to versions of the life that made the draft, which had ended before the call.
**Test.** `tools/sim/tests/histories/seed-2720000448.ron`
**Cost.** A needless copy, if a site has changed its leader after the backup, and starts twice before it hears.
