#!/bin/bash
# Harm: broken promise
# Promise: backups.md, Damage: `verify` names each file that damage spoils, and "`restore` and `rebuild` do likewise, and go on without those". `create --repair` stores it again.
# Needs: one fault, and a C compiler
# Story: One sector of the backup's disk fails as disks do, with EIO. `restore` ends there, and names no file of the tree. `rebuild` ends there and deletes all that
#   it had made, so the site cannot be rebuilt at all. `create --repair` ends there too. With zeros in that sector instead, which is the control, one file is lost.
# Cause: crates/backup/src/vault.rs, unreadable, makes EIO an Error::Io, and despite_damage in read.rs and Earlier::excusing go on only after Error::Damaged.
. "$(dirname "$0")/../lib.sh"

cat >"$T/sector.c" <<'C'
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t read(int file, void *bytes, size_t count) {
    struct stat it, bad;
    if (!fstat(file, &it) && !stat(getenv("BAD_FILE"), &bad) && it.st_ino == bad.st_ino && it.st_dev == bad.st_dev) {
        off_t at = lseek(file, 0, SEEK_CUR), sector = 400 * 4096;
        if (at >= sector && at < sector + 4096) return errno = EIO, -1;
        if (at < sector && at + count > sector) count = sector - at;
    }
    return syscall(SYS_read, file, bytes, count);
}
C
must cc -shared -fPIC -o "$T/sector.so" "$T/sector.c"
init_lone_node; must start_lone_node
for n in $(seq 10 29); do head -c 1M /dev/urandom >"$M/$n"; done
must "$HAWSER" backup create "$T/backups" --data "$D"
pack=$(find "$T/backups/packs" -size +10M)
faulty=(env "BAD_FILE=$pack" "LD_PRELOAD=$T/sector.so")
if control; then faulty=(); must dd if=/dev/zero of="$pack" bs=4096 seek=400 count=1 conv=notrunc; fi
backup() { timeout 100 "${faulty[@]}" "$HAWSER" backup "$@"; }

backup restore "$T/backups" --to "$T/out"
count=$(find "$T/out" -type f | wc -l)
backup create --repair "$T/backups" --data "$D"; repaired=$?
kill_lone_node; D=$T/new
backup rebuild "$T/backups" --number 1 --data "$D" --yes
[ -d "$D" ] || shows "one bad sector, and no node can be rebuilt; restore gave $count of 20 files, and --repair exited with $repaired"
[ "$count" -ge 18 ] || shows "one bad sector, and restore gave $count of 20 files"
[ $repaired = 0 ] || shows "--repair cannot repair it"
holds
