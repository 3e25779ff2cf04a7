#!/bin/bash
# Harm: refused save
# Needs: one fault
# Story: Kari has unsaved writes to her drawing, and the disk is full for a moment. Ola, who may only read it, takes a shared lock and gives it up. Her
#   writes are thrown away, and her `fsync` fails though there is room again. Breaks P6.
# Cause: an unlock saves the file, and if that is refused drops the writes, whoever has made them.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\ndisk_mib = 256\n')
M=$(mnt bergen-1) FILLER=$HAWSER_LAB/nodes/bergen-1/disk/filler
must install -m 644 -o 7001 /dev/null "$M/drawing"
head -c 262144 /dev/urandom >"$T/new"
program kari
must does kari "new = open('$T/new', 'rb').read(); os.seteuid(7001); file = os.open('$M/drawing', os.O_WRONLY); os.write(file, new); os.seteuid(0)"
must fallocate -l $(($(df -B1 --output=avail "${FILLER%/*}" | tail -n 1) - (8 << 20))) "$FILLER"
sleep 2
control || must as 7002 /usr/bin/python3 -c "import fcntl
with open('$M/drawing') as file:
    fcntl.flock(file, fcntl.LOCK_SH)
    try: fcntl.flock(file, fcntl.LOCK_UN)
    except OSError: pass"
rm -f "$FILLER"
must within 30 save "$M/room-again" yes
said=$(does kari "os.fsync(file)") || shows "with room on the disk, $said"
cmp -s "$T/new" "$M/drawing" || shows "fsync succeeded, and the drawing lacks the writes"
holds
