# A file that was renamed before its close got past a folder's quota
Status: fixed

**Found by** an independent test of the core.
**How it showed.** 9 MB went into a folder that may have 1 MB.
**Cause.** The move was judged by the saved size.
**Fix.** Since 767a67ac, staged writes are saved before a rename.
**Test.** `tests/defects/core/open-file-moves-past-quota.sh`, which failed without the fix.
**Cost.** None known.
