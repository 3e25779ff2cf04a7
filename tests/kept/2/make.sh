#!/bin/bash
# How the archive beside this, and the lists in shown, were made, with HAWSER as a build of 0e48e28. It is a record: never run it again.
# shellcheck source=../lib.sh
. "$(dirname "$0")/../lib.sh"
RECORD=1 SHOWN=$KEPT/2/shown

sites bergen:3 oslo skarv terna
B=$(mnt bergen-1) O=$(mnt oslo-1) S=$(mnt skarv-1)

# History that is forgotten, a retired site, and another primary than the founder.
must save "$B/forgotten" one; must save "$B/long-gone" gone; settle
must save "$B/forgotten" two; must rm "$B/long-gone"; settle
must on bergen-1 retention 10s --yes; forget bergen oslo skarv terna; must on bergen-1 retention 36500d; must rm "$B"/tick-*
must on bergen-1 site retire terna --yes; must lab wipe terna
must on bergen-1 primary hand-over oslo --yes --timeout 60
agree() { sleep 3; catch_up oslo-1 bergen-1 skarv-1; }

must mkdir -p "$B"/{plain/deep/er,deleted/folder,conflicts/{a,b,folder},unsent,drafts/{gone,moved}}
must dd if=/dev/urandom of="$B/plain/model" bs=600k count=1
for version in first second third; do must save "$B/plain/versions" $version; sleep 2.5; done
for name in plain/deep/er/private deleted/folder/file conflicts/{hull.dwg,edited,moved} unsent/{edit,move,delete,draft-move,draft-delete,draft-save,both} drafts/{gone/file,moved/file,replaced,over,under,backed-up,closed,open}; do must save "$B/$name" "$name"; done
must ln -s deep/er "$B/plain/link"; must mkfifo "$B/plain/pipe"; must touch -d @981173106.5 "$B/plain/empty"
must chown -R 7001:7000 "$B/plain/deep"; must chmod 2750 "$B/plain/deep"; must setfacl -m u:7002:r "$B/plain/deep/er/private"
must setfattr -n user.project -v 204 "$B/plain/model"; must touch -d @1000000000 "$B/plain/deep"; agree
must rm -r "$B/deleted/folder"; agree

must lab cut skarv
must save "$B/conflicts/hull.dwg" ashore; must save "$S/conflicts/hull.dwg" "at sea"
must save "$B/conflicts/new" ashore; must save "$S/conflicts/new" "at sea"
must rm "$B/conflicts/edited"; must save "$S/conflicts/edited" "at sea"
must mv "$B/conflicts/moved" "$B/conflicts/a"; must mv "$S/conflicts/moved" "$S/conflicts/b"
must rmdir "$B/conflicts/folder"; must save "$S/conflicts/folder/late" "at sea"
must mkdir "$B/merged" "$S/merged"; must save "$B/merged/ashore" x; must save "$S/merged/at-sea" x
sleep 3; must lab heal; agree

# A save that the primary commits, and its author does not know that.
must lab cut skarv; must save "$S/unsent/twice" "committed unheard"; sleep 3; must lab stop skarv; must lab snapshot skarv unheard
must lab start skarv; must lab heal; agree
must lab cut skarv; must lab roll-back skarv unheard; must lab start skarv

# The sites part. Bergen stays level with the primary, but for its own work, and one of its nodes stops early.
must save "$O/unsent/both" ashore; must save "$O/unsent/missed" "while skarv was away"; sleep 3; must on bergen-1 wait --site oslo
must lab cut oslo; must lab stop bergen-3; must save "$B/unsent/bergen" "not on its third node"
must mkdir -p "$S/unsent/new/folder"; must dd if=/dev/urandom of="$S/unsent/new/folder/survey" bs=40k count=1
for version in second third; do must save "$S/unsent/edit" $version; sleep 2.5; done
must save "$S/unsent/both" "at sea"; must mv "$S/unsent/move" "$S/unsent/new/moved"; must rm "$S/unsent/delete"; must chmod 600 "$S/unsent/edit"; sleep 3
must mv "$S/unsent/draft-move" "$S/unsent/new/"; must rm "$S/unsent/draft-delete"
must mv "$S/unsent/draft-save" "$S/unsent/draft-save.bak"; must save "$S/unsent/draft-save" "at the last moment"
must lab stop skarv; must lab stop oslo

# A clean stop seals the drafts, unless the site has lost its majority.
program editor
must does editor "os.chdir('$B/drafts'); held = open('open', 'a'); held.write('still open'); held.flush(); os.fsync(held.fileno())
def put(name): file = open(name, 'w'); file.write('a draft'); file.close()
os.makedirs('new/folder'); os.rename('moved', 'new/folder/moved'); os.remove('gone/file'); os.rmdir('gone'); os.rename('over', 'under'); os.chmod('closed', 0o600)
put('temporary'); os.rename('temporary', 'replaced'); os.rename('backed-up', 'backed-up.bak'); put('backed-up'); put('new/file'); os.rename('new/file', 'new/renamed'); os.chdir('/')"
must lab cut bergen-1 bergen-2; must lab stop bergen; must lab heal bergen-1 bergen-2

must mkdir "$T/kept"
for node in bergen-{1,2,3} oslo-1 skarv-1; do must cp -a "$(data "$node")" "$T/kept/$node"; done
tar -C "$T/kept" --sparse --sort=name --hard-dereference -c . | zstd -19 --long=27 >"$KEPT/2/fleet.tar.zst"

for site in bergen oslo skarv; do must lab start $site; sleep 8; is_as $site $site-1; done
must lab heal; agree
is_as joined skarv-1
holds
