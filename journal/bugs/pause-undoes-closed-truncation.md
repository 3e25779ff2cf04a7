# After a pause, a file that was emptied and closed had its old bytes again
Status: fixed

**Found by** an independent test of the core.
**How it showed.** A job emptied a list that it also had open for reading, and its node was paused. It closed both with success. The old list was back for good.
**Cause.** The [old version had the name](rename-after-pause-moves-old-version.md). A close of an empty file, beside another descriptor, is taken for a shell's redirection, and saved nothing.
**Fix.** As there. Such a close also resumes the rewrite itself (`fs/src/open/closing.rs`), since it may come first.
**Test.** The script of this name.
**Cost.** None of its own.
