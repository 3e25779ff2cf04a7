# After a crash during `logrotate`, the old lines were under both names
Status: fixed

**Found by** an independent test with real programs.
**How it showed.** `logrotate` renamed `pump.log`, made a new one and set its mode, and the node crashed before the close. `pump.log` and `pump.log.1` then both had the old lines.
**Cause.** The site knows at the create that the old file has only moved. But the node takes every file that refills a name for a rewrite, and any save that it made of
its own accord overruled the site: before a `chmod`, at `syncfs`, or after 20 s.
**Fix.** While such a file is empty, the site treats it as any new file (`save_shown` in `tree/src/local/save.rs`). Once durable it stays, with its mode, as `unfinished`.
With bytes in it, it may be half of an editor's save, and is set aside as before.
**Test.** The script of this name.
**Cost.** None.
