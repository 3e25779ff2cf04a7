# A close did not reach other sites while a duplicate of its descriptor stayed open
Status: fixed

**How it showed.** A program rewrote a report, closed one descriptor and kept a duplicate. Other sites did not get it, and `hawser wait` did not bring it.
After a power loss the older version had the name again, and the save was a conflict copy.
**Cause.** A rewrite was held until its last descriptor was gone, or until an `fsync`. The node gets the same requests (empty, write, close, and no release) from the first child of
`script > file`, whose half of a rewrite must never take the name at other sites.
**Fix.** The requests are the same, but the processes are not (`fs/src/duplicates.rs`). A close is *meant* if the process that opened the file wrote last, and this is its first
close of that open, by a call to `close` and not by `dup2` or `exit`. No shell does that. While no write follows, and no process has the file locked, mapped, or as its output, it counts
as a whole save, and after 20 s the hold ends.

Any other close still waits for the release, as the [semantics](../../docs/semantics.md#files-that-stay-open) say. It cannot be told from one in the middle of `script > file`. So does every close on a node that may not trace the program.
**Test.** `open-file-withholds-its-save.sh` and `crash-demotes-save-whose-duplicate-is-open.sh` in `tests/defects/admitted` failed before, and pass now. The second also has
seventeen halves of a rewrite, from two shells and from programs, that must not take their names.
**Cost.** A program that closes a duplicate in the middle of a rewrite, and then writes nothing for 20 s, shows other sites what that close saved. The close of a written file reads one
file in `/proc`, and a leftover costs two looks at all processes. A program that calls `exec` with a file that it has written, and that closes by it, waits a second.
**Review.** Run with a kill at the end: half a rewrite by Perl kept from the name, and those by `awk`, `tee` and two more redirections of bash reached no other site in 27 s. Writing over a leftover's save, before or after
the 20 s, made a copy. Two things follow from the stated terms. Bytes added at the end after the 20 s count as growth, and keep the name after a crash. A write within the 20 s, also by another open, takes the closed save
back into the unfinished rewrite, so a crash gives the name to the version before it, as it did before this fix. A full disk was not run.
