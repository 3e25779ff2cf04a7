#!/bin/bash
# Story: The backups' disk is mounted by hand under /media, so /etc/fstab does not name it. Somebody has forgotten to do that before the node's first backup.
#   The backup is refused and writes nothing. It works once the disk is there, or with --no-disk, which a place needs only once.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/backups.bash"

init_lone_node; must start_lone_node
must save "$M/hull.dwg" lines
# A root directory of its own keeps the machine's /media untouched.
must mkdir -p "$T/root/media/usb" "$T/disk"
# shellcheck disable=SC2016
create() { unshare --mount sh -ec 'root=$0 disk=$1; shift
    mount --bind "$root" "$root"
    for top in bin dev etc lib lib64 proc usr $(echo "$root" "$1" | tr " " "\n" | cut -d/ -f2 | sort -u); do
        [ ! -d "/$top" ] || mountpoint -q "$root/$top" || { mkdir -p "$root/$top"; mount --rbind "/$top" "$root/$top"; }
    done
    [ "$disk" = none ] || mount --bind "$disk" "$root/media/usb"
    exec chroot "$root" "$@"' "$T/root" "$1" "$(realpath "$HAWSER")" backup create /media/usb/bergen --data "$D" "${@:2}"; }

fails_with "no disk is mounted there" create none
[ ! -e "$T/root/media/usb/bergen" ] || shows "the refused backup has made its folder"
works create none --no-disk
works create none
must rm -r "$T/root/media/usb/bergen"
works create "$T/disk"
works backup verify "$T/disk/bergen"
holds
