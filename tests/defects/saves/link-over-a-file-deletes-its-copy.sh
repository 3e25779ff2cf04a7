#!/bin/bash
# Harm: lost data
# Needs: plain use
# Story: Relatives of move-over-a-file-deletes-its-copy. A file manager has only previewed the crew's version, which has since become a conflict copy. It puts a symbolic
#   link in the original's place, in two ways, or moves another program's file there from a name that it once used itself. The crew's copy is deleted at every site.
#   docs/conflicts.md: "That is only for programs that write the whole file", and only a file "of the program's own making". Breaks P1. In the control it has not previewed them.
# Cause: a new link still has `Source::Basis` (crates/tree/src/local/namespace.rs), so `own_copy` takes it for the copy's next version. And `Editors::has_made`
#   (crates/fs/src/editors/mod.rs) goes by the name, which an unlink does not clear, even if `makers` knows better.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
names="linked link-moved reused"
must lab cut skarv
for name in $names; do must save "$B/$name" "the office's"; must save "$S/$name" "$name: a week of work"; done
program manager
must does manager "os.chdir('$S'); open('new', 'w').close(); os.unlink('new')"
control || must does manager "for name in '$names'.split(): open(name).read()"
sleep 1; must lab heal skarv; settle
for name in $names; do must grep -q week "$S/$name "*conflict*; done
must does manager "os.unlink('linked'); os.symlink('template', 'linked')
os.symlink('template', 'link'); os.rename('link', 'link-moved')
assert not os.system('echo unrelated >new'); os.rename('new', 'reused'); os.chdir('/')"
settle
for name in $names; do grep -qrx "$name: a week of work" "$B" || lost+=" $name"; done
[ -z "${lost:-}" ] || shows "copies that nobody touched are gone:$lost"
holds
