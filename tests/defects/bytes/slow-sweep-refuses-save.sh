#!/bin/bash
# Harm: broken promise
# Needs: one fault
# Story: A disk is full, and a user deletes a large file to make room. The store is so large that looking for what can go takes over a minute, so the
#   next save is refused, although room is on its way back. Here reading the packs is held up, in place of tens of millions of files.
# Cause: crates/site/src/bytes/search.rs, `find`, gives up after `MAX_WAIT`, and at once if the last sweep took longer than that.
# Remedy: Wait for as long as the store is at work on what has been deleted.
. "$(dirname "$0")/../lib.sh"

cat >"$T/slow.c" <<'C'
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int file, void *buffer, size_t length, off64_t offset) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".pack"))
        while (!access(HOLD, F_OK)) usleep(100000);
    return syscall(SYS_pread64, file, buffer, length, offset);
}
C
must gcc -O1 -w -shared -fPIC -DHOLD="\"$T/hold\"" -o "$T/slow.so" "$T/slow.c"
trap 'rm -f "$T/hold"; finish' EXIT
LD_PRELOAD=$T/slow.so up <<X
[[site]]
name = "bergen"
disk_mib = 256
X
M=$(mnt bergen-1)
put() { dd if=/dev/urandom of="$M/$1" bs=1M count="$2" conv=fsync status=none; }
must put old.model 60
for part in $(seq 100); do put "part-$part" 4 2>/dev/null || break; done
[ "$part" -lt 100 ] || untried "the disk did not fill"

control || touch "$T/hold"
must rm "$M/old.model"
beside eval 'put new.model 20 2>"$T/said"; echo $? >"$T/ended"'
within 70 test -s "$T/ended"
rm -f "$T/hold"
within 120 test -s "$T/ended" || shows "the save has not ended, long after the sweep"
[ "$(cat "$T/ended")" = 0 ] || shows "a save of 20 MB was refused after 60 MB had been deleted: $(cat "$T/said")"
holds
