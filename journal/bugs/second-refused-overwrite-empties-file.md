# Two refused overwrites left a committed file empty at every site
Status: fixed

**Found by** a tester, with a full disk. [A quota](retried-overwrite-over-quota-empties-file.md) does the same.
**How it showed.** A program emptied a drawing, had its write refused, and kept it open. A second did the same and ended. The first one's `close` then succeeded.
**Cause.** Two faults in `file_state`. An emptying cleared every refusal. And to empty a file that another handle had just emptied counted as growing an empty one, so the second refusal did not matter either.
**Fix.** Whoever empties the file takes an unfinished overwrite over: it counts as overwriting, and takes on the hold of a version that lacks a write. If the file was empty already, or the refusal was its own, it also owes a write.
**Not taken.** To keep each refusal for as long as its writer's truncation. A second try that fits would then be broken off when the first descriptor is closed, as in `f = open(…)` in a retry loop. So would a daemon's log that an administrator has emptied to make room.
**Test.** `tests/defects/checked/second-refused-overwrite-empties-file.sh`, and `crates/file_state/tests/refusals.rs`, which plays every sequence of eight calls by three handles. It found two more ways, both through a version that a shell's close had saved.
**Cost.** While a refused rewrite is open on an empty file, `: > file` is refused at its close too, and the old version stays.
