#!/bin/bash
# Harm: wrong answer
# Needs: plain use
# Story: A program reads a report, and the vessel saves it once. From then on only that program touches it: it has `truncate` empty it, and appends the new text. The
#   first round rightly keeps the vessel's version as a copy. But every later round makes a conflict copy of the program's own last save, for as long as it runs.
#   docs/conflicts.md: "there is still one copy", and "Otherwise there are no conflicts within one site". The older build made none of these (and lost the vessel's).
# Cause: an append that refills the file (`Save::refills`) leaves the process's sighting at the first version (crates/fs/src/open/handles.rs, `blind`), so
#   each later emptying holds a version "unseen" for it, and `copy_unseen` copies that.
# Remedy: an append to an empty file has written all of it, and counts as seeing the result.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/report.txt" "as built"
settle
program script
must does script "open('$B/report.txt').read()"
must save "$S/report.txt" "at sea"
settle
mode=a; control && mode=w
for round in 1 2 3 4; do
    must does script "assert not os.system('truncate -s 0 $B/report.txt')
with open('$B/report.txt', '$mode') as file: file.write('round $round\\n')"
    settle
done
own=$(grep -hs round "$S"/*conflict* | xargs)
[ -z "$own" ] || shows "the program's own saves are conflict copies: $own"
holds "$(cd "$S" && grep -r . | xargs -d '\n')"
