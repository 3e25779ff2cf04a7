#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: A site is backed up, left alone, backed up, edited, and backed up again. Each backup stores only what is new, and gives
#   back exactly its own moment, whole or one file of it, when no node runs any more.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/backups.bash"

init_lone_node; must start_lone_node
export HAWSER_DATA=$D
must furnish "$M"; sleep 3; must "$HAWSER" wait
survey "$M" >"$T/first"
fails_with "inside the tree" backup create "$M/backups"
fails_with "is not empty" backup create "$T"
must install -m 755 "$HAWSER" "$T/hawser"; must install -d -o 7001 "$T/theirs"
fails_with "only root" as 7001 "$T/hawser" backup create "$T/theirs"
works backup create "$T/b"
[ -z "$(find "$T/b" -perm /077)" ] || shows "others can read the backup"

before=$(bytes_in "$T/b/packs")
works backup create "$T/b"
[ "$(bytes_in "$T/b/packs")" = "$before" ] || shows "a tree that has not changed was stored again"

must dd if=/dev/urandom of="$M/hulls/h-204/lines.3dm" bs=1k seek=5000 count=1 conv=notrunc,fsync
must mv "$M/hulls" "$M/ships"; must cp "$M/ships/h-204/lines.3dm" "$M/copy.3dm"; must rm -r "$M/private"
survey "$M" >"$T/third"
works backup create "$T/b"
added=$(($(bytes_in "$T/b/packs") - before))
((added < 1000000)) || shows "a small edit, a move and a copy added $added bytes"
kill_lone_node

[ "$(backup list "$T/b" --json | grep -c '"number"')" = 3 ] || shows "it does not list three backups"
works backup verify "$T/b"
works backup restore "$T/b" --to "$T/newest"; is_as "$T/newest" "$T/third"
works backup restore "$T/b" --number 2 --to "$T/second"; is_as "$T/second" "$T/first"
(($(stat -c %b "$T/newest/sparse") < 4096)) || shows "a hole was filled"
works backup restore "$T/b" private/tender --number 1 --to "$T/one"
[ "$(cd "$T/one" && find . -mindepth 1 -printf '%p %U ' && cat private/tender)" = "./private 7001 ./private/tender 7001 the secret tender" ] || shows "one file did not come out alone"
fails_with "has no private/tender" backup restore "$T/b" private/tender --to "$T/none"
fails_with "is not empty" backup restore "$T/b" --to "$T/one"
fails_with "no backup 4" backup verify "$T/b" --number 4

rm -r "$D"; init_lone_node; must start_lone_node
fails_with "another fleet" backup create "$T/b"
holds "the edit added $added bytes"
