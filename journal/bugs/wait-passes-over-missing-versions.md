# `wait` succeeded although a version was missing, and `import` was silent on links and flags
Status: fixed

**How it showed.** `wait` printed a count and exited with 0, so a script went on with an older version of the file, against P17. `import` said nothing of hard links or of `chattr` flags, against P36.
**Fix.** `wait` names up to 20 such files and exits with 1, until the bytes come or the record is dismissed. `--allow-missing` gives the old status. It counts only saves of the sites that it waits for, in directories that the caller may enter.
`import` lists hard links as remarks, and the flags immutable, append-only and no-dump as losses.
**Not taken.** Exit 1 for a hard link would fail every pass of a mirror for good, though each name has its bytes. `FS_IOC_GETFLAGS` would show the flags that only tune a disk, but has to open every file at each pass, which breaks leases.
**Tests.** `missing-save-comes-back-from-old-disk`, `recovered-site-holds-up-every-wait` and `import-is-silent-on-links-and-flags`.
