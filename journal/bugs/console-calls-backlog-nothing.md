# The console said "nothing" of files that were on their way
Status: fixed

**Found by** an independent test of the console in a browser (C6, C8).

**How it showed.** A folder of incoming files said "Nothing is here." The primary said "Nothing to do" while a site waited for megabytes.

**Cause.** A new file has no name until it lands, and a site's own time to catch up leaves out what others wait for.

**Fix.** A listing counts what is incoming. The headline takes in the sites that wait. A backlog whose size is not known says so.

**Test.** The scene `backlog` of `tools/e2e/tests/browser.py`.

**Cost.** None.
