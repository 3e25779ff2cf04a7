# `import` of an incremental archive missed renames, and called unchanged files surplus
Status: fixed

**Found by** an independent test against other programs' archives and reports.
**How it showed.** A renamed folder was empty, with exit 0.
**Cause.** A directory's list of unchanged and renamed names was skipped.
**Fix.** An unchanged name must be in the tree, or is reported as left out. A rename is reported, and not made. Both exit 1.
**Test.** `tests/defects/public/import-ignores-rename-in-incremental-archive.sh`, which failed without the fix.
**Cost.** None known.
