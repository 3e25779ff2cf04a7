#!/bin/bash
# Harm: lost data
# Needs: two faults
# Story: A few bytes of the content index rot, which is said to be harmless: "the node makes it again from the packs" (docs/content.md). Nothing
#   reads them until another program fills the disk, and the node looks for waste. Making the index again fails for lack of room. Once there is
#   room, the node takes the empty index for the truth, and deletes every pack. All files of the site are gone. P1, P6, P30.
# Cause: crates/content/src/recover.rs: `rebuild` removes the index and fails half-way, which leaves `index` as `None` and a partial database in the
#   directory. The next `Mended::read` or `write_as_of` calls `reopen`, which opens that without `catch_up`. The sweep then finds no live bytes in any
#   pack, and `compact` deletes them. Any error in a rebuild will do (EIO, EMFILE), and the first `sync_index` makes it outlast a restart.
. "$(dirname "$0")/../lib.sh"

up <<<$'[[site]]\nname = "skarv"\ndisk_mib = 256'
M=$(mnt skarv-1) D=$(data skarv-1)
head -c 20M /dev/urandom >"$T/survey"
must dd if="$T/survey" of="$M/survey.raw" bs=1M conv=fsync
# Over 100,000 blobs, so that the index has a table file.
for image in 1 2 3 4; do
    beside python3 -c 'import os, sys
file = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
for n in range(28000): os.pwrite(file, b"%s-%d" % (sys.argv[2].encode(), n), n << 18)
os.fsync(file)' "$M/image-$image" $image
done
wait "${STARTED[@]}"
must within 20 sh -c "ls $D/content/index/keyspaces/1/tables/*"
must lab stop skarv
control || printf XXXX | dd of="$(ls -S "$D"/content/index/keyspaces/1/tables/* | head -n 1)" bs=1 seek=1500000 conv=notrunc status=none
must lab start skarv

# For ten seconds, another program fills the disk, and then takes every block that comes free.
# So that there is no race, it leaves a megabyte for the new index to begin in, and keeps the old index's files open.
python3 - "$D/../hog" "$D"/content/index/*.jnl "$D"/content/index/keyspaces/1/tables/* <<'END'
import os, sys, time
held = [open(path) for path in sys.argv[2:]]
file, end = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY), time.time() + 10
def used():
    try: journal = os.stat(sys.argv[2])
    except OSError: return 0
    return 0 if journal.st_ino == os.fstat(held[0].fileno()).st_ino else journal.st_blocks * 512
def take(bytes):
    try: os.posix_fallocate(file, os.fstat(file).st_size, bytes)
    except OSError: pass
def free(): disk = os.fstatvfs(file); return disk.f_bavail * disk.f_frsize
while time.time() < end:
    take(free() - max(0, (1 << 20) - used()))
    time.sleep(0.001)
END
rm "$D/../hog"
within 15 sh -c "[ \$(du -sk '$D/content/packs' | cut -f1) -lt 20000 ]"
must lab restart skarv

timeout 30 cmp "$T/survey" "$M/survey.raw" && holds "the file is whole"
shows "the file cannot be read, and the packs hold $(du -sk "$D/content/packs" | cut -f1) KiB of its 20480"
