#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: A vessel's only node is restarted with a pack that its index has not caught up with, or with no index. One sector of that pack gives EIO. The node
#   refuses to start, and advises `hawser reset`, which drops every unsent save. It must start, and keep the pack, since the sector may be read another day.
# Cause: crates/content/src/packs.rs, `scan`, read a pack in one piece.
. "$(dirname "$0")/../lib.sh"

# No read gets the sector at 1 MiB of a pack whose name is in $T/bad.
mkdir "$T/bad"
cat >"$T/sector.c" <<'C'
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Four sectors, which is more than parity mends. */
static int is_bad(int file, off_t at, size_t length) {
    char link[4200], path[4096] = "";
    if (at >= (1 << 20) + 4 * 4096 || at + length <= 1 << 20) return 0;
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, ".pack")) return 0;
    sprintf(link, "%s%s", BAD, strrchr(path, '/'));
    return !access(link, F_OK) && (errno = EIO);
}
ssize_t pread64(int file, void *to, size_t length, off_t at) { return is_bad(file, at, length) ? -1 : syscall(SYS_pread64, file, to, length, at); }
ssize_t read(int file, void *to, size_t length) { return is_bad(file, lseek(file, 0, SEEK_CUR), length) ? -1 : syscall(SYS_read, file, to, length); }
C
must gcc -O1 -w -shared -fPIC -DBAD="\"$T/bad\"" -o "$T/sector.so" "$T/sector.c"
start() { LD_PRELOAD=$T/sector.so start_lone_node; }
stop() { kill "$NODE_PID" && wait "$NODE_PID"; NODE_PID=; }
packs() { ls "$D"/content/packs/*.pack; }

for index in old none; do
    init_lone_node
    must start
    stop
    must cp -a "$D/content/index" "$T/index"
    must start
    for file in survey chart; do
        python3 -c 'import random, sys; sys.stdout.buffer.write(random.Random(sys.argv[1]).randbytes(2 << 20))' $file >"$T/$file"
        must dd if="$T/$file" of="$M/$file" bs=1M conv=fsync
    done
    # So that the pack is worth rewriting.
    must dd if=/dev/urandom of="$M/scratch" bs=1M count=6 conv=fsync
    must "$HAWSER" wait --data "$D"
    stop
    rm -r "$D/content/index"
    [ $index = none ] || must mv "$T/index" "$D/content/index"

    control || touch "$T/bad/$(basename "$(ls -S "$D"/content/packs/*.pack | head -n 1)")"
    start || shows "the node does not start: $(grep ^error "$T/log")"
    timeout 30 cmp "$T/chart" "$M/chart" || shows "a file that is far from the bad sector cannot be read"
    # A sweep has been through once it has given back a later pack.
    known=$(packs)
    must dd if=/dev/urandom of="$M/later" bs=1M count=4 conv=fsync
    later=$(packs | grep -vF "$known" | head -n 1)
    must "$HAWSER" retention 1s --yes --data "$D"
    must rm "$M/scratch" "$M/later"
    # A disk with room spares a pack that was written within the retention, so each save is followed by a quiet time with a sweep in it.
    is_swept() { save "$M/log" $RANDOM; within 8 test ! -e "$later"; }
    must within 120 is_swept
    # Nor does it go at the next.
    must dd if=/dev/urandom of="$M/later" bs=1M count=4 conv=fsync
    later=$(packs | tail -n 1)
    must rm "$M/later"
    must within 120 is_swept
    stop

    rm -f "$T"/bad/*
    must start
    # Only a name that is late is another story's: mended-sectors-file-is-late.
    within "${FOUND_WITHIN:-30}" test -e "$M/survey"
    timeout 30 cmp "$T/survey" "$M/survey" || shows "the sector can be read again, but its file is lost (index: $index)"
    stop
    rm -rf "$D" "$T/index"
done
holds
