#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: Carol moves a log, which a program of root's is writing, over a drawing of Alice's. The history says that root deleted the drawing,
#   so it has no protection, and goes when Carol fills the disk. The same if root saves or deletes the log just after the move.
# Cause: crates/tree/src/local/draft.rs. An entry has one user, and the removal shared a draft with root's change.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/users.bash"

up <<END
[[site]]
name = "bergen"
disk_mib = 256
END
users
names=(open saved deleted)
for name in "${names[@]}"; do must writes "$alice" "$name" 1; must save "$B/all/$name.log" line; done
settle
moves() { must as "$carol" mv -f "$B/all/$1.log" "$B/all/$1"; }

exec 3>>"$B/all/open.log"
echo more >&3; moves open
exec 3>&-
moves saved; echo more >>"$B/all/saved"
moves deleted; must rm "$B/all/deleted"
settle

fills "$carol"
wrong=
for name in "${names[@]}"; do
    must on bergen-1 history "all/$name"
    grep -q "user $alice at bergen; deleted .* by user $carol at bergen$" "$T/must.out" || wrong="$wrong $(cat "$T/must.out")"
done
[ -z "$wrong" ] || shows "Alice's drawing is gone, or Carol is not named:$wrong"
holds
