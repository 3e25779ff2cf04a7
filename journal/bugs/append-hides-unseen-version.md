# An append hid that a program had not seen another site's version
Status: fixed

**How it showed.** A program read a list, a vessel's version arrived, and the program appended a line and later wrote the whole list. The vessel's version was in no file.
**Cause.** After the append the version was this site's own, and within a site the last save wins.
**Fix.** The site notes when a file is another site's version with only appends since (now `Record::adopted`). For a process that read it before that, it still counts as unseen.
**Test.** `tests/defects/admitted/append-hides-unseen-version.sh`, which failed before and passes now.
**Cost.** Stored rows changed shape.
**Review.** Run: several appends, and appends by another process or node, all kept the copy. A line added by `lseek` and `write`, or an append that its program reads
back, did not: see [stale-editor-missed](stale-editor-missed.md).
