# `import` blamed an earlier archive for names that tar had excluded
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** It said so of a full archive. It was a regression, from the same fix as `incremental-import-corrupts-database`.
**Cause.** GNU tar marks excluded and unchanged names alike.
**Fix.** The message names both causes. The archive cannot tell them apart, so it still exits 1.
**Test.** `tests/defects/import/import-misses-what-tar-excluded.sh`, which failed without the fix.
**Cost.** None known.
