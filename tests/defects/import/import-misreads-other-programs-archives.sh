#!/bin/bash
# Harm: wrong answer
# Needs: an archive that was made by anything but `tar --format=pax --xattrs`
# Story: One tree, with holes, long names, a device, streams, access lists and old dates, is packed by each program in each of its formats.
#   The import must succeed, and give all that the format holds. Cut short, the same archive must fail. P36.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
for program in bsdtar busybox pax bzip2 xz zstd; do command -v $program >/dev/null || untried "$program is needed"; done
init_lone_node
must start_lone_node

long=$(printf 'x%.0s' {1..70})
must mkdir -p "$T/old/$long/$long" "$T/old/empty"
cd "$T/old" || exit 2
echo deep >"$long/$long/på dekk"; echo hull >BZh.dwg; ln BZh.dwg twin; ln -s BZh.dwg link; mkfifo pipe; mknod null c 1 3
truncate -s 1M hole disk.img
for block in $(seq 3 7 240); do echo "$block" | dd of=disk.img bs=4096 seek="$block" conv=notrunc status=none; done
must chown 7001:7000 BZh.dwg "$long"
must find . -exec touch -h -d '2009-05-05 12:00' {} +

survey() (
    cd "$1" || exit
    find . -printf '%p %y %m %U %G %T@ %l\n' | sort
    find . -type f -exec md5sum {} + | sort
    stat -c %t:%T null
    getfattr -dm - -e hex BZh.dwg twin empty | sort
)
n=0 wrong=
try() {
    for pack in "$@"; do
        n=$((n + 1))
        bash -o pipefail -c "{ $pack; } | cat" >"$T/archive" 2>"$T/said" || untried "$pack: $(cat "$T/said")"
        "$HAWSER" import - --to $n --data "$D" <"$T/archive" && diff <(survey .) <(survey "$M/$n") || wrong+="[$pack] "
        ! head -c 400 "$T/archive" | "$HAWSER" import - --to "cut-$n" --data "$D" || wrong+="[$pack, cut short] "
    done
}
python='import sys, tarfile
with tarfile.open(fileobj=sys.stdout.buffer, mode="w|" + sys.argv[2], format=getattr(tarfile, sys.argv[1])) as tar: tar.add(".")'
try "tar c --format="{ustar,oldgnu,gnu,pax}" ." "tar cS -V Friday --format="{oldgnu,gnu,pax}" ." \
    "tar c --format=pax --sparse-version="{0.0,0.1,1.0}" ." "tar cG --format=pax ." "tar c --"{gzip,bzip2,xz,zstd}" ." \
    "tar c . | split -b 500K --filter="{gzip,bzip2,xz,zstd} \
    "bsdtar cf - --format="{ustar,gnutar,pax}" ." "bsdtar cf - --"{gzip,bzip2,xz,zstd}" ." \
    "busybox tar c ." "pax -wx ustar ." "python3 -c '$python' "{"USTAR_FORMAT ''","GNU_FORMAT gz","PAX_FORMAT xz"}

must setfattr -n "user.DosStream.Merknad på 100%41=:\$DATA" -v 0x000a41 BZh.dwg
must setfacl -m u:7002:r,u:daemon:rw,g::- BZh.dwg
must setfacl -m g:7000:rwx,d:u:7002:r empty
must touch -d '1960-01-01 0:0:0.25' BZh.dwg empty
try "tar cS --format=pax --xattrs --acls ." "bsdtar cf - ."

[ -z "$wrong" ] || shows "these did not arrive as they were: $wrong"
holds "$n archives"
