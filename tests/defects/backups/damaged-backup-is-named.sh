#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: Each file of a backup in turn has a bit flipped, is cut short, and is lost. That must be found and named, no wrong file may
#   come out, and the site must be able to mend the backup.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/backups.bash"

init_lone_node; must start_lone_node
export HAWSER_DATA=$D
must furnish "$M"; sleep 3; must "$HAWSER" wait
survey "$M" >"$T/tree"
works backup create "$T/good"

cut_short() { truncate -s -1 "$1"; }
lose() { rm "$1"; }
for name in $(cd "$T/good" && find . -type f -printf '%P\n'); do
    for harm in flip cut_short lose; do
        rm -rf "$T/b" "$T/out"; cp -a "$T/good" "$T/b"; $harm "$T/b/$name"
        [ "$harm $name" = "lose backups/000001" ] && said="no finished backup" || said=$name
        fails_with "$said" backup verify "$T/b"
        if backup restore "$T/b" --to "$T/out" >"$T/said" 2>&1; then
            is_as "$T/out" "$T/tree"
        else
            grep -qF "$said" "$T/said" || shows "restore does not name $name: $(cat "$T/said")"
            [ ! -e "$T/out" ] || ! (cd "$T/out" && find . -type f -exec md5sum {} +) | grep -avxFf "$T/tree" || shows "after $harm $name, the above came out wrong"
        fi
        [ "$name" != hawser-backup ] || continue
        [ $harm = flip ] || [ "$said" != "$name" ] || fails_with "$name" backup create "$T/b"
        works backup create "$T/b" --repair
        works backup verify "$T/b"
        rm -rf "$T/out"; works backup restore "$T/b" --to "$T/out"; is_as "$T/out" "$T/tree"
    done
done
holds
