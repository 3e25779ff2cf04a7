#!/bin/bash
# Harm: security
# Needs: one fault
# Story: As in owner-reads-withheld-bytes, but Ola goes round about. He renames a withheld file of his to a backup, deletes a colleague's and asks for
#   its history, and asks for the history of a file of his that was cleaned while the folder was closed to him. Kari, who wrote them, still reads hers.
# Cause: the history trusted whoever owned or deleted a version, and a backup was closed to all but its owner.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
B=$(mnt bergen-1)/folder
must install -m 755 "$HAWSER" "$T/hawser"
ola() { HAWSER_DATA=$(data bergen-1) as 7002 "$T/hawser" "$@"; }
must install -d -m 700 -o 7001 "$B"
for name in renamed cleaned; do must install -m 4644 -o 7002 <(echo SECRET) "$B/$name"; done
for name in deleted own; do must as 7001 sh -c "umask 022; echo SECRET >'$B/$name'"; done
settle
must save "$B/cleaned" public
program writer
must does writer "for name in 'renamed', 'deleted', 'own': os.write(os.open('$(mnt bergen-2)/folder/' + name, os.O_WRONLY), b'public')"
must lab pause bergen-2
must chmod 777 "$B"
as 7001 grep -q SECRET "$B/own" || shows "Kari cannot read what she has saved herself"
must as 7002 sh -c "cd '$B'; rm -f deleted; mv renamed renamed.bak; echo new >renamed"
must on bergen-1 wait --site bergen --timeout 60
leaked=$(cd "$B"; as 7002 grep -ls SECRET -- *)
for name in deleted cleaned renamed renamed.bak; do
    for id in $(on bergen-1 history "$B/$name" | awk 'NR > 1 { print $1 }'); do
        ola history "$B/$name" --cat "$id" 2>/dev/null | grep -q SECRET && leaked+=" history-of-$name"
    done
done
ola restore "$B/deleted" >/dev/null 2>&1 && leaked+=" restored"
[ -z "$(find "$B" -user root -perm /6000)" ] || shows "Ola has made a program that runs as root"
must lab resume bergen-2
[ -z "$leaked" ] || shows "Ola reads the old bytes of:" $leaked
holds
