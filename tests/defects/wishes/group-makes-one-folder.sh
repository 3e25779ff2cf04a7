#!/bin/bash
# Harm: a needless conflict
# Needs: ordinary use
# Story: Alice in Bergen and Bob at sea each make the folder "survey" in their group's project, on the mount and through Samba. Bob's became a
#   conflict copy, since its owner differs. Folders must still stay apart where one owner would gain a right to the other's.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must lab share bergen-1; must lab share skarv-1
for dir in "2770 project" "2777 open" "3770 sticky"; do must install -d -g 7000 -m "${dir% *}" "$B/${dir#* }"; done
settle; must lab cut skarv

umask 007
work() { must as "$1" sh -c "mkdir ${3:-} $2 && echo work >$2/$1"; }
for side in "7001 alice bergen $B" "7002 bob skarv $S"; do
    read -r uid user site root <<<"$side"
    work "$uid" "$root/project/survey"
    work "$uid" "$root/project/later" "-m 700"; must as "$uid" chmod 770 "$root/project/later"
    must lab exec "$site" smbclient //127.0.0.1/tree -U "$user%$user" -c "mkdir project/photos; put $T/topology.toml project/photos/$uid"
    work "$uid" "$root/open/read-only" "-m 750"
    work "$uid" "$root/open/drop" "-m 1770"
    work "$uid" "$root/sticky/own"
done
work 7001 "$B/open/bid"
must setpriv --reuid 7009 --regid 7009 --clear-groups mkdir "$S/open/bid"
must lab heal skarv; settle

for root in "$B" "$S"; do
    (cd "$root" && ls -ld -- */*)
    [ "$(cd "$root/project" && echo */*)" = "later/7001 later/7002 photos/7001 photos/7002 survey/7001 survey/7002" ] || shows "the group's folders have not merged"
    for apart in open/read-only open/drop open/bid sticky/own; do
        ls -d "$root/$apart (conflict"* >/dev/null || shows "$apart has merged, which gives one owner a right to the other's"
    done
done
[ -z "$(getfattr -m hawser --absolute-names "$B/project/survey")" ] || shows "bookkeeping is listed"
must as 7002 sh -c "echo more >>$S/project/survey/7001 && echo new >$S/project/survey/new"; settle

# Going back to a time leaves one folder, and so does bringing it back.
sleep 1; time=$(date -u +%FT%TZ); sleep 2
must rm -r "$B/project/later" "$B/project/survey/new"; settle
must on bergen-1 restore "$B/project" --at "$time" --yes; settle
[ "$(cd "$S/project" && echo later*/* survey*/*)" = "later/7001 later/7002 survey/7001 survey/7002 survey/new" ] || shows "a restore has parted them: $(ls "$S/project")"

# Alice is shown as the owner, and must not be able to open Bob's work to all.
must as 7001 chmod 2775 "$B/project/survey"; settle
[ "$(stat -c '%u %a' "$(dirname "$S/project/survey"*/7002)")" = "7002 2770" ] || shows "Alice has changed the rights to Bob's folder"
holds "one folder for the group, and two where the owner matters"
