# The checker took a site's three open logs for one file
Status: fixed

**How it showed.** At 8b3f7955, on a loaded machine, short seed 1 broke `NoNeedlessConflict`. `own/terne/logs/1` and `own/terne/logs/3` had one copy each, after a busy backup was restored while the site was cut off.
Each copy was as long as its log had been at the backup: 51 and 54 lines. No line was lost.
**Cause.** The copies are [an open bug](restored-site-leaves-needless-copy.md), for which the checker lets one pass for each file. But `file_key` named a file by its directory, which the three logs share.
So a second log's copy broke the promise, while a log that nobody had written could have had a copy on its neighbour's account. That code was older than this release.
**Fix.** A log's key is its path. Judged again, the same record keeps that promise.
**Test.** `finales::a_busy_backup_leaves_one_copy_of_each_open_log`. It also accuses a second copy of one log, and a copy of a log that the backup had not caught.
**Cost.** None.
