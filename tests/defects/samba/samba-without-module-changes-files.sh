#!/bin/bash
# Harm: half a save replaces a whole file, since nothing tells a lost connection from a close
# Needs: a share that was made before the module
# Story: A client tries every kind of change through such a share. All are refused, reading works, and the log and `status` say what to install.
#   With the module back, the alarm ends.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1) config=$HAWSER_LAB/nodes/skarv-1/samba/smb.conf
must save "$M/hull" old
must mkdir "$M/plans"
must lab share skarv
must sed -i '/vfs objects/s/ hawser$//' "$config"
smb() { lab exec skarv smbclient //10.42.1.1/tree -U root%root -c "$1" 2>&1; }
state() { (cd "$M" && cat hull && stat -c '%n %a %Y' -- * && getfattr -d -- *); }
before=$(state)
echo new >"$T/new"
for change in "put $T/new hull" "put $T/new keel" "put $T/new hull:notes" "mkdir decks" "rmdir plans" "del hull" "rename hull keel" \
    "setmode hull +h" "utimes hull -1 -1 20:01:01-00:00:00 -1"; do
    smb "$change" >"$T/said"
    [ "$(state)" = "$before" ] || shows "'$change' has changed the tree"
done
smb "put $T/new hull" | grep -q WRITE_PROTECTED || shows "a save is not told why it fails"
smb "get hull -" | grep -qx old || shows "the file cannot be read"
grep -q hawser-samba "$(log skarv-1)" || shows "the log does not say what to install"
on skarv-1 status 2>&1 | grep -q hawser-samba || shows "status does not say what to install"

must sed -i '/vfs objects/s/$/ hawser/' "$config"
must smbcontrol -s "$config" smbd reload-config
must within 20 smb "put $T/new hull"
must grep new "$M/hull"
must on skarv-1 status
holds
