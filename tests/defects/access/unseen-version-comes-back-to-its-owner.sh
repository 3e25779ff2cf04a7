#!/bin/bash
# Harm: security
# Needs: a hostile user
# Story: As in owner-reads-withheld-bytes, another site's version of Ola's file is withheld from him. His editor has read an earlier one. It deletes the
#   file and makes it anew, which brings the version that it never saw back as a conflict copy. That is his, and nothing withholds it.
# Cause: such a copy was closed to all but its owner.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv:3
B=$(mnt bergen-1)/folder S=$(mnt skarv-1)/folder
must install -d -m 755 "$B"
for name in quick slow; do must install -m 644 -o 7002 <(echo first) "$B/$name"; done
settle
program editor
as_ola() { must does editor "os.seteuid(7002)
try: $1
finally: os.seteuid(0)"; }
as_ola "[open('$S/' + name).read() for name in ('quick', 'slow')]"
must chmod 700 "$B"
for name in quick slow; do must save "$B/$name" SECRET; done
settle
program writer
must does writer "for name in 'quick', 'slow': os.write(os.open('$(mnt skarv-2)/folder/' + name, os.O_WRONLY), b'public')"
must lab pause skarv-2
must chmod 777 "$S"
must grep -q SECRET "$S/slow"
as_ola "os.unlink('$S/quick'); open('$S/quick', 'w').close(); os.unlink('$S/slow')"
sleep 4
as_ola "open('$S/slow', 'w').close()"
must on skarv-1 wait --site skarv --timeout 60
leaked=$(cd "$S" && as 7002 grep -ls SECRET -- *)
must lab resume skarv-2
[ -z "$leaked" ] || shows "Ola reads the old bytes, in:" $leaked
holds
