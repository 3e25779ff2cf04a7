# A mount point behind a symbolic link took saves while the service was stopped
Status: fixed

**Found by** an independent test of the service.
**How it showed.** A save into the bare directory succeeded, and the next start hid it.
**Cause.** `chattr` does not follow a link, and the unit ignored its failure.
**Fix.** The unit names the directory behind the link.
**Test.** `tests/defects/service/linked-mount-point-takes-saves-while-stopped.sh`, which failed without the fix.
**Cost.** None known.
