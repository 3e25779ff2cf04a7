# On a full site, a slow transaction was refused where a quick one was kept
Status: fixed

**Found by** two whole runs of the tests, in which `databases::commits_that_a_full_site_cannot_save_yet_…` failed.
**How it showed.** Two of three disks are full. The first commit to a write-ahead log is to be kept until there is room, but it was refused. Nothing was lost.
**Cause.** Two seconds after a log's first write, the node saves it in order to share its commits. When that was refused, every later write to the log was too, though no commit was waiting.
On a busy machine the test's one transaction could take that long. That is inferred: the run kept only the assertion, and a transaction that is held open gives the same refusal at will.
**Fix.** Unsaved writes know whether they end a transaction (`has_commit`), and only those stop the log. The first commit always tries to save.
**Cost.** One more attempt to save on a full disk.
**Test.** The script of this name, which failed before. The fleet test is unchanged.
