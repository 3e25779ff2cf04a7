#!/bin/bash
# Harm: lost data
# Needs: a program that has other processes take steps of its save
# Story: A script has read some lists, and a vessel's versions arrive. Each list is then removed or replaced by some other process, and the script puts
#   its own in its place. It never saw the vessel's versions, and there were no copies of those. Breaks P4. A list that it does not write stays deleted,
#   and so does one that another editor has read and replaced.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
lists="grandchild moved packed emptied unrelated renamed-over by-root"
for list in $lists deleted superseded; do must save "$B/$list.txt" "as built"; done
must chmod 777 "$B"
must chmod 666 "$B/by-root.txt"
settle
program script
program other
must does script "os.chdir('$B')
for name in '$lists deleted superseded'.split(): name == 'by-root' or open(name + '.txt').read()"
must does other "os.seteuid(7001); open('$B/by-root.txt').read(); os.seteuid(0)"
for list in $lists deleted superseded; do must save "$S/$list.txt" "$list at sea"; done
settle
must does script "assert not os.system('''sh -c 'echo grandchild.txt deleted.txt | xargs rm; true' && mv moved.txt aside && gzip packed.txt && truncate -s 0 emptied.txt''')"
must rm "$B/unrelated.txt"
must does other "open('$B/superseded.txt').read(); os.unlink('$B/superseded.txt')
with open('$B/superseded.txt', 'w') as file: file.write('built on')"
must does other "import subprocess; os.seteuid(7001)
subprocess.run(['rm', '$B/by-root.txt'], preexec_fn=lambda: os.seteuid(0), check=True); os.seteuid(0)"
control || settle
must does script "for name in 'grandchild.txt moved.txt packed.txt emptied.txt unrelated.txt superseded.txt new'.split():
    with open(name, 'w') as file: file.write('edited ashore')
assert not os.system('mv new renamed-over.txt && rm aside packed.txt.gz'); os.chdir('/')"
must does other "os.seteuid(7001)
with open('$B/by-root.txt', 'w') as file: file.write('edited ashore')
os.seteuid(0)"
settle
for list in $lists; do
    [ "$(grep -ls "$list at sea" "$S/$list"* | wc -l)" = 1 ] || missing+=" $list"
done
[ -z "${missing:-}" ] || shows "not one copy each of the vessel's versions:$missing"
! grep -qs "deleted at sea" "$S"/* || shows "a deleted list is back"
! grep -qs "superseded at sea" "$S"/* || shows "a version that another program had read and replaced is back"
holds
