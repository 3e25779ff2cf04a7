# A stale editor's unfinished rewrite kept the name, and the whole version became the copy
Status: fixed

**How it showed.** Found by reading, while tracing [the empty copy](redirect-publishes-empty-file.md). An editor emptied a file that another site had saved since it
had read it, and its node stopped. Every site then had an empty drawing, with the real one as a conflict copy.

**Cause.** Such a rewrite claims the name at once, and has no whole version of its own. Setting it aside found nothing to put back, and left it as it was.

**Fix.** It gives up its claim, and so becomes the copy. If it is empty it goes (`tree/src/local/hold.rs`).

**Test.** `open_files::a_stale_editors_unfinished_rewrite_leaves_the_name_to_the_whole_version` failed before, and passes now.

**Cost.** None known.
**Review.** An independent review read the change and found no fault. It ran no variants.
