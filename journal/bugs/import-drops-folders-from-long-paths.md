# `import` dropped the folders from long paths
Status: fixed

**Found by** an independent test against other programs' archives and reports.
**How it showed.** Two private drawings ended as one, at the top, with exit 0.
**Cause.** The tar library joins a ustar prefix only if the version is `00`.
**Fix.** A header with the ustar magic is read as that version (`archive/blocks.rs`).
**Test.** `tests/defects/public/import-drops-folders-from-long-paths.sh`, which failed without the fix.
**Cost.** None known.
