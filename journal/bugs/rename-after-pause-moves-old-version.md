# After a pause, renaming a file that was being rewritten moved its old version
Status: fixed

**Found by** an independent test of the core.
**How it showed.** A job's node was paused for over 10 s. The job then wrote on, renamed its report and closed it. The new name had yesterday's bytes, and today's were a conflict copy.
**Cause.** The site gives the name back to the last whole version when it gives a node up. Only the program's next save undid that, so until then every call by name went to the old version.
**Fix.** A node that finds it was given up takes its rewrites up again, still unfinished (`fs/src/open/comeback.rs`): by itself, and before any lookup or change of a name or attribute.
The site refuses a call that was made before the node knew, so none slips in between.
**Test.** The script of this name, `rewrites-go-on-after-a-pause.sh`, and `crates/fs/tests/fs/finishing.rs` for a delete, an emptied file, a save by delete and create, and a second pause.
**Cost.** Each lookup reads one more row. After a pause, the first waits for one round of the site log.
