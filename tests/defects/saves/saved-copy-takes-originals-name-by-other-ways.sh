#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Programs save conflict copies by replacing them: after a delete, after a rename to a backup's name, and with a temporary file that is
#   still open when it takes the copy's name. The new file takes the original's name instead, and the original becomes a copy.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1) O=$(mnt oslo-1)
ways="deleted backup temporary synced exchanged"
for way in $ways; do must save "$B/$way" first; done
settle
must lab cut oslo
for way in $ways; do must save "$B/$way" bergen; must save "$O/$way" oslo; done
must lab heal; settle

program editor
must does editor "import glob; os.chdir('$B'); copy = {way: glob.glob(way + ' (*')[0] for way in '$ways'.split()}"
must does editor "def begin(name): f = os.open(name, os.O_WRONLY | os.O_CREAT); os.write(f, b'n'); return f"
must does editor "def end(f): os.write(f, b'ew'); os.close(f)"
must does editor "os.unlink(copy['deleted']); end(begin(copy['deleted']))"
must does editor "os.rename(copy['backup'], 'kept~'); end(begin(copy['backup']))"
must does editor "f = begin('t1'); os.rename('t1', copy['temporary']); end(f)"
must does editor "f = begin('t2'); os.fsync(f); os.rename('t2', copy['synced']); end(f)"
must does editor "f = begin('t3'); assert ctypes.CDLL(None).renameat2(-100, b't3', -100, copy['exchanged'].encode(), 2) == 0; end(f)"
settle
for way in $ways; do
    [ "$(cat "$O/$way")" = bergen ] && [ "$(cat "$O/$way ("*)" = new ] || wrong+=" $way"
done
[ -z "${wrong:-}" ] || shows "the save has not stayed under the copy's name:$wrong"
holds
