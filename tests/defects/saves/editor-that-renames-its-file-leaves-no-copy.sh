#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor has loaded draft.dwg. Bergen's version arrives. The user renames the document in the editor, to final.dwg, and saves. Bergen's version is replaced with no
#   copy and no record, though nobody here has read it. The same happens through Samba, where Explorer's rename counts as the editor's. Breaks P4.
# Cause: crates/fs/src/editors/mod.rs, `renamed`: the `followed` sighting under the new name gets the version that was moved as its basis, and not the one that the
#   process had read (`at_from.basis`). So it has "seen" a version by moving it, which that function's comment rules out.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/draft.dwg" first
must lab settle
program editor
must does editor "open('$S/draft.dwg').read()"
must save "$B/draft.dwg" "work of bergen"
must lab settle
name=final.dwg
control && name=draft.dwg
must does editor "os.rename('$S/draft.dwg', '$S/$name')"
sleep 3
must does editor "with open('$S/$name', 'w') as file: file.write('work of the editor')"
settle
grep -rq "work of bergen" "$B" || shows "bergen's work was replaced unseen, with no copy: $(ls "$B" | xargs)"
holds
