# Two users' pushes at two sites broke a shared git repository
Status: fixed

**Found by** an independent test of real programs.
**How it showed.** `git fsck` found objects missing.
**Cause.** Directories of two owners did not merge.
**Fix.** [A group's folders](../group-folders.md) merge, since 46573afe.
**Test.** `two-users-pushes-break-repository.sh`, which showed at ffea39cb.
**Cost.** None known.
