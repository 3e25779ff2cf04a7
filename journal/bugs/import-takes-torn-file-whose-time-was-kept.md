# `import` took a file that changed while it was read, if its time was put back
Status: fixed

**Found by** an independent test against other programs' archives and reports.
**How it showed.** The tree had the start of one version and the end of another.
**Cause.** Only the size and the modification time were compared.
**Fix.** The change time must be at the end what it was at the open.
**Test.** `tests/defects/public/import-takes-torn-file-whose-time-was-kept.sh`, which failed without the fix.
**Cost.** A file that is renamed or linked while it is read is left out too.
