#!/bin/bash
# Harm: lost data (it survives only in the history, with a record)
# Promise: P4; docs/conflicts.md (a program that has read only an earlier version leaves a copy, "even if it has ... copied it to a backup")
# Needs: plain use
# Story: These are the calls of LibreOffice 7.4 for an .odt. A report is open when the vessel's version arrives. The first save backs that up outside the tree,
#   and fails. The user saves again, which another thread does. The vessel's version, which nobody has seen, is then in no file, and there is no conflict.
#   So it is if the first thread has ended, or a working file has got the deleted backup's inode number. In the control no backup is made.
# Cause: What any thread had written to the mount was taken off what the reading thread had written (crates/fs/src/editors/rereadings.rs).
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
ways="waits ends reuses"
for way in $ways; do must save "$B/$way.odt" first; done
settle
program office
must does office "from concurrent.futures import ThreadPoolExecutor
import shutil, time
documents = {way: open(f'$B/{way}.odt', 'r+') for way in '$ways'.split()}
for document in documents.values(): document.read()"
for way in $ways; do must save "$S/$way.odt" "$(seq 2000) $way at sea"; done
settle
for way in $ways; do
    must does office "thread = ThreadPoolExecutor(1)"
    control || must does office "thread.submit(lambda: shutil.copyfileobj(open('$B/$way.odt', 'rb'), open('$T/backup', 'wb', 0))).result()
time.sleep(0.02); os.unlink('$T/backup')
if '$way' == 'reuses': working = open('$T/working', 'w+')"
    [ "$way" != ends ] || must does office "thread.shutdown()"
    must does office "documents['$way'].close()
with open('$B/lu1.tmp', 'x+') as new: new.write('first, edited' * 800); new.flush(); os.fsync(new.fileno())
os.rename('$B/lu1.tmp', '$B/$way.odt')"
done
settle
gone=
for way in $ways; do grep -q "$way at sea" "$B"/* || gone+=" $way"; done
[ -z "$gone" ] || shows "the vessel's version is in no file:$gone"
holds
