# A rescue had half a rewrite in place of the saved file
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** `site rescue` exited 0, and its archive had the saved version under no name.

**Cause.** It wrote what the site shows, which includes durable writes of a save that is under way.

**Fix.** It asks `if_broken_off`, as `backup restore` does, and names what was unfinished. That function now also names the copies, for both.

**Test.** `tests/defects/commands/rescue-takes-half-a-rewrite-for-the-file.sh`.

**Cost.** A new answer on the control socket, sent only when there is something to remark. An older command line cannot read it.
