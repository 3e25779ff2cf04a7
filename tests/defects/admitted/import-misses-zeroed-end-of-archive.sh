#!/bin/bash
# Harm: wrong answer
# Needs: a damaged archive
# Story: All of a tar archive after its first file reads as zeros, far beyond any padding. The import succeeds, says that nothing was left out,
#   and lacks the other files. Breaks P36.
. "$(dirname "$0")/../lib.sh"

sites bergen
mkdir "$T/old"
for blocks in $(seq 0 20); do
    head -c $((blocks * 512)) /dev/zero >"$T/old/blank"
    tar c -C "$T/old" blank | on bergen-1 import - --to "sound-$blocks" >/dev/null || shows "a sound archive of $blocks blocks was refused"
done
echo drawing >"$T/old/a"
head -c 3000000 /dev/urandom >"$T/old/b"
must tar cf "$T/old.tar" -C "$T/old" a b
size=$(stat -c %s "$T/old.tar")
control || { truncate -s 1024 "$T/old.tar"; truncate -s "$size" "$T/old.tar"; }

on bergen-1 import - --to old <"$T/old.tar" || holds "the import failed"
[ -e "$(mnt bergen-1)/old/b" ] || shows "the import of a and b succeeded, and the tree has only: $(ls "$(mnt bergen-1)/old")"
holds
