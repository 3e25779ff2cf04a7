# A restore locks the team out of a file in silence
Status: fixed

- **Found by** an independent test of a firm's access rights.
- **How it showed.** After a move within a project, `restore --version` made the file 0600 and named no change.
- **Cause.** The barrier of [a colleague's folder](restore-silently-leaves-out-colleagues-files.md) seemed to have fallen, and a restore over a present file never reported other rights.
- **Fix.** That folder is no longer relied on, and a restore that changes a file's rights names it.
- **Test.** `tests/defects/firm/restore-locks-team-out-in-silence.sh`.
- **Cost.** None.
