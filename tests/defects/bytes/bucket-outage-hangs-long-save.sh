#!/bin/bash
# Harm: hang
# Needs: one fault
# Story: At an office of three nodes, a program writes a large model for so long that the first half is saved while the file is open. Most of its bytes
#   are those of an older model. The S3 cluster then goes down, and the program writes the rest. Its `fsync` hangs until the cluster is back.
# Cause: As in bucket-outage-hangs-save-under-way.sh. Here the save also reads the end of the save before it, and chunks that the bucket had already.
# Remedy: Keep on the disk what an open file's saves will read.
. "$(dirname "$0")/../lib.sh"

up <<END
[[site]]
name = "bergen"
nodes = 3
bucket = true
END
M=$(mnt bergen-1)
has_no_packs() { ! ls "$(data "$1")"/content/packs/*.pack; }
head -c 60M /dev/urandom >"$T/model"
must dd if="$T/model" of="$M/old.model" bs=1M count=40 conv=fsync
within 90 has_no_packs bergen-1 || untried "the older model did not move to the bucket"

program writer
must does writer "source = open('$T/model', 'rb'); file = os.open('$M/hull.model', os.O_WRONLY | os.O_CREAT)"
copy_half="for _ in range(30): assert os.write(file, source.read(1 << 20)) == 1 << 20"
must does writer "$copy_half"
within 90 sh -c "[ \$(stat -c %s '$(mnt bergen-2)/hull.model') = $((30 << 20)) ]" || untried "the first half was not saved"
within 15 has_no_packs bergen-1
control || must lab kill-s3
does writer "$copy_half
os.fsync(file); os.close(file)"; hangs=$?
control || must lab start-s3
[ $hangs = 0 ] || shows "the save waited for the bucket"
timeout 120 cmp "$T/model" "$(mnt bergen-2)/hull.model" || shows "another node reads other bytes"
holds
