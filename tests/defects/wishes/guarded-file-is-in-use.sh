#!/bin/bash
# Harm: needless conflicts
# Needs: ordinary use
# Story: Alice has a guarded drawing open through the office's Samba. On the vessel, an open for editing must be told that it is in use, on the mount and
#   through Samba. Reading must work, and so must every kind of save, and a file that is not guarded. Once the vessel is cut off, nothing is refused.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir -m 777 "$B/hulls" "$B/hulls/scratch"
FILES=(hulls/{a.DWG,b.dwg,c.dwg,d.dwg,notes.txt,scratch/e.dwg})
for name in "${FILES[@]}"; do must save "$B/$name" drawing; must chmod 666 "$B/$name"; done
must on bergen-1 guard "$B" --ext dwg,3dm
must on bergen-1 guard "$B/hulls/scratch" --off
settle
must lab share bergen
must lab share skarv
program early
must does early "open('$S/hulls/b.dwg').read()"

mkfifo "$T/alice"
exec 8<>"$T/alice"
beside sh -c "exec '$HAWSER' lab exec bergen stdbuf -i0 smbclient //10.42.1.1/tree -U alice%alice -s /dev/null -t 170 <'$T/alice' >'$T/alice.out' 2>&1"
printf 'open %s\n' "${FILES[@]}" >&8
all_known() { [ "$(on skarv-1 in-use --json | grep -c '"uid": 7001')" = ${#FILES[@]} ]; }
within 90 all_known || shows "skarv knows only of: $(on skarv-1 in-use) $(cat "$T/alice.out")"

program late
must does late "
def is_told(name):
    try: open('$S/hulls/' + name, 'r+').close()
    except OSError as error: return error.errno == 26 or 1 / 0
    return False"
does late "assert is_told('a.DWG')" || shows "a second editor was not told"
does late "assert open('$S/hulls/a.DWG').read() == 'drawing\n' and is_told('a.DWG')" || shows "it could not read, or was told only once"
does late "assert not is_told('notes.txt') and not is_told('scratch/e.dwg')" || shows "a file that is not guarded was refused"
windows_client
client_does "client = Client('10.42.2.1'); client.open('hulls\\\\a.DWG', READ | WRITE)" | grep -q 0xc0000043 || shows "no sharing violation through Samba"
bob() { lab exec skarv smbclient //10.42.2.1/tree -U bob%bob -s /dev/null -t 100 -c "$1"; }
{ bob "get hulls/a.DWG $T/got" && [ "$(cat "$T/got")" = drawing ]; } || shows "it could not be read through Samba"

echo saved >"$T/new"
does early "with open('$S/hulls/b.dwg', 'r+') as file: file.write('saved\n'); file.truncate()" || shows "a program that had loaded it could not save"
bob "put $T/new hulls/c.dwg" || shows "a save through Samba was refused"
{ cp "$T/new" "$S/hulls/d.dwg" && sed -i s/x/y/ "$S/hulls/d.dwg"; } || shows "a save by truncation or by a rename was refused"
[ "$(cat "$S"/hulls/{b,c,d}.dwg | xargs)" = "saved saved saved" ] || shows "a save is missing"

must lab cut skarv
within 90 does late "assert not is_told('a.DWG')" || shows "the notice has not lapsed"
holds
