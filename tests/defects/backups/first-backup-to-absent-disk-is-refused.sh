#!/bin/bash
# Story: The backups' disk is in /etc/fstab and is not mounted, and the node has never made a backup. The place is named through a symbolic link.
#   The backup is refused and writes nothing. Later a disk is given up for good, which needs --no-disk only once.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/backups.bash"

init_lone_node; must start_lone_node
must save "$M/hull.dwg" lines
must mkdir "$T/backup disk" "$T/usb"
must ln -s "backup disk" "$T/link"
printf '# a comment\nLABEL=backups\t%s  ext4 nofail 0 2\n' "$T/backup\\040disk/" >"$T/fstab"
# shellcheck disable=SC2016
with_fstab() { unshare --mount sh -c 'mount --bind "$0" /etc/fstab && exec "$@"' "$T/fstab" "$@"; }
fails_with "nothing is mounted on $T/backup disk" with_fstab "$HAWSER" backup create "$T/link/bergen" --data "$D"
[ ! -e "$T/link/bergen" ] || shows "the refused backup has made its folder"

must mount -t tmpfs none "$T/usb"
backup create "$T/usb/bergen" --data "$D"; status=$?
must umount "$T/usb"
[ $status = 0 ] || shows "a backup to a mounted disk fails"
fails_with "nothing is mounted on $T/usb" backup create "$T/usb/other" --data "$D"
works backup create "$T/usb/bergen" --data "$D" --no-disk
works backup create "$T/usb/bergen" --data "$D"
holds
