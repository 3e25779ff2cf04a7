#!/bin/bash
# Harm: lost data
# Needs: plain use
# Story: Relatives of move-over-a-file-deletes-its-copy. The file manager moves over the name a file that it made long ago, one that another program has
#   only just written, and another conflict copy. The version that it had previewed must stay. Breaks P1.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo skarv
S=$(mnt skarv-1)
names="old fresh copy"
must lab cut skarv
must lab cut oslo
for site in bergen oslo skarv; do
    for name in $names; do must save "$(mnt $site-1)/$name" "$name of $site"; done
done
program manager
must does manager "import glob; os.chdir('$S')
for name in '$names'.split(): open(name).read()
with open('made', 'w') as file: file.write('long ago')"
must lab heal
settle
must does manager "os.rename('made', 'old'); os.rename(*glob.glob('copy*oslo*'), 'copy')
assert not os.system('echo just now >written'); os.rename('written', 'fresh'); os.chdir('/')"
settle
for name in $names; do grep -qx "$name of skarv" "$S"/* || lost+=" $name"; done
[ -z "${lost:-}" ] || shows "copies that nobody touched are gone:$lost"
holds
