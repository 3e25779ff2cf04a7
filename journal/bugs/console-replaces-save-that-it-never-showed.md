# The console replaced a save that it had not shown
Status: fixed

**Found by** a tester, in a browser.
**How it showed.** A file that the preview listed was saved again, and Go back replaced the new save. Restore did the same to one that came during its dialog.
**Cause.** The page compared only the steps' words, and Restore named no version that it expected.
**Fix.** Go back sends the preview's hash, [as the command line does](restore-removes-work-that-it-never-showed.md). Restore sends the versions that it has shown as current, and the node refuses to replace other bytes.
**Test.** `the_console_replaces_no_save_that_it_has_not_shown` in `tools/e2e`.
**Cost.** None.
