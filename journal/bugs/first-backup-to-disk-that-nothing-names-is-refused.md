# A node's first backup went under a bare mount point that fstab did not name
Status: fixed for the standard places

**Found by** the developer of [the check for absent disks](../backup-places.md), who left it open.
**How it showed.** With a disk that is mounted by hand, and was not, the first backup succeeded onto the node's own disk.
**Cause.** Only `/etc/fstab` and earlier backups said where a disk belongs.
**Fix.** A new place under `/media`, `/mnt` or `/run/media` must be on a file system that is mounted there, unless `--no-disk` is given. Elsewhere nothing says that a disk was meant.
**Test.** `tests/defects/backups/first-backup-to-disk-that-nothing-names-is-refused.sh`.
**Cost.** Whoever keeps backups in a plain folder under `/mnt` gives `--no-disk` once.
