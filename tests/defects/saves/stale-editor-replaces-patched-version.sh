#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor has loaded some drawings, and a vessel's versions arrive. A program ashore adds a line to some, or had saved the same bytes as the vessel.
#   The editor then saves each in one of seven ways, quick or slow. The vessel's work is in no drawing, and has no conflict record. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
cat >"$T/steps.py" <<'END'
def write(path, text, mode='w'):
    with open(path, mode) as file: file.write(text)
def drawings(*pasts):
    ways = 'overwrite', 'replace', 'delete', 'backup', 'renames', 'slow-delete', 'slow-renames'
    return [(f'{past}-{way}/hull.dwg', way) for past in pasts or ('plain', 'patched', 'equal', 'both', 'just-patched') for way in ways]
def begin(path, way):
    if way.endswith(('replace', 'renames')): write(path + '.new', 'edited ashore')
    if way.endswith('delete'): os.unlink(path)
    if way.endswith(('backup', 'renames')): os.rename(path, path + '.bak')
def end(path, way):
    os.rename(path + '.new', path) if way.endswith(('replace', 'renames')) else write(path, 'edited ashore')
END
for name in cad colleague vessel; do
    program $name
    must does $name "exec(open('$T/steps.py').read()); os.chdir('$([ $name = vessel ] && echo "$S" || echo "$B")')"
done
must does cad "for path, _ in drawings(): os.mkdir(os.path.dirname(path)); write(path, 'as built'); open(path).read()"
settle
must lab cut skarv
must does colleague "for path, _ in drawings('equal', 'both'): write(path, 'work at sea')"
must does vessel "for path, _ in drawings(): write(path, 'work at sea')"
sleep 2.5
must lab heal
settle
must does colleague "for path, _ in drawings('patched', 'both'): write(path, ', checked', 'a')"
settle
must does cad "for path, way in drawings():
    if path.startswith('just-patched'): write(path, ', checked', 'a')
    begin(path, way)
    if not way.startswith('slow'): end(path, way)"
settle
must does cad "for path, way in drawings(): way.startswith('slow') and end(path, way)"
settle
wrong=
for dir in "$S"/*/; do
    grep -qs "edited ashore" "$dir/hull.dwg" && [ "$(grep -l "at sea" "$dir"/*.dwg | wc -l)" = 1 ] || wrong+=" $(basename "$dir")"
done
[ -z "$wrong" ] || shows "the vessel's work is not in one conflict copy, in:$wrong"
holds
