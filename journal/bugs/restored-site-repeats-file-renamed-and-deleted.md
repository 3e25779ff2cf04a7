# A restored site repeats a new file that has since been renamed and deleted
Status: open

**How it showed.** It is what is left of [restored-site-repeats-renamed-file](restored-site-repeats-renamed-file.md). The file is back under its first name. Nothing is lost.
**Cause.** A repeat follows its original only to a living name. Whoever deleted the original may have seen both names, and meant to keep the other. Nothing in a delete says whether they had.
**Remedy.** One id for both, so that nobody ever sees two names: see [the options](../old-disks.md#a-repeat-follows-its-original).
**Test.** `tests/defects/recovery/restored-site-repeats-file-renamed-and-deleted.sh`, which is expected to fail.
