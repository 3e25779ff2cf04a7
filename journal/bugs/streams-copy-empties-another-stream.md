# A stream's conflict copy takes the room that another stream's save needs
Status: fixed

**Found by** an independent test of the fix for [K145](two-sites-set-one-attribute.md). It is a regression of f4a57ca6, against P39.
**How it showed.** A file had two streams of 40 kB, and one got a copy. Saving 55 kB into the other through Samba failed with `DISK_FULL` and left it empty. Before, it was saved.
**Cause.** Copies count against the 128 KiB that a program may set, and Samba empties a stream before it writes.
**Remedy.** Give copies an allowance of their own in the limit of crates/tree/src/local/save.rs.
**Test.** `streams-copy-empties-another-stream.sh`.
**Fix.** [An attribute holds a set of values](../sets-of-values.md).
