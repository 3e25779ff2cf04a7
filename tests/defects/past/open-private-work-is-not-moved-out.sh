#!/bin/bash
# Harm: a leak
# Needs: a restore of a private folder
# Story: Folders are moved into a private one, and Kari works in them. She still has each file open: a new one, an old one that she has saved over,
#   one with writes that are not saved, a new one that she has synced, and one that she has moved in. Going back carries none into the open.
#   A folder whose file she has only opened does go back, and so do all once she has finished. In the control she closes the files first.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/past.bash"
init_lone_node
must start_lone_node
cd "$M" || exit 2
must install -d -m 700 -o 7002 hers
must install -d -m 777 all all/{new,new/deep,saved,unsaved,synced,moved,idle}
for file in all/{saved,unsaved,idle}/form; do must as 7002 dd of="$file" conv=fsync <<<blank; done
must as 7002 dd of=hers/diary conv=fsync <<<secret
survey . >"$T/old"
mark
must mv all/* hers
must "$HAWSER" log
program kari
must does kari 'os.seteuid(7002)
os.rename("hers/diary", "hers/moved/diary")
names = "new/deep/new", "saved/form", "unsaved/form", "synced/new", "moved/diary", "idle/form"
new, saved, unsaved, synced, *_ = files = [os.open("hers/" + name, os.O_WRONLY | os.O_CREAT, 0o644) for name in names]
os.seteuid(0)
for file in new, saved, unsaved, synced: os.write(file, b"secret")
for file in new, saved: os.close(os.dup(file))
os.fsync(synced)'
close_all() { must does kari 'while files: os.close(files.pop())'; }
control && close_all

for wish in hers ". --by 0" .; do
    read -ra words <<<"$wish"
    "$HAWSER" restore "${words[@]}" --at "$before" --yes >"$T/said" 2>&1
    found=$(as 7001 grep -rls secret . | xargs)
    [ -z "$found" ] || shows "restore $wish lets Ola read $found"
    control || [ "$(grep -c 'left out.*closed directory' "$T/said")" = 5 ] || shows "restore $wish says: $(cat "$T/said")"
    [ -e all/idle/form ] || shows "what is unchanged has not gone back"
done
close_all
is_back() { "$HAWSER" restore . --at "$before" --yes && survey . | diff "$T/old" -; }
within 120 is_back || shows "the whole tree does not go back: $(is_back 2>&1)"
holds
