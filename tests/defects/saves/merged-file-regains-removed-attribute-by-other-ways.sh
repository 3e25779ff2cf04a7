#!/bin/bash
# Harm: wrong answer
# Needs: a cut link, twice
# Story: Two sites make the same files, each with a note of its own and with different values for a common one. They merge. Then one site removes
#   those notes while the other touches, renames, appends to or replaces the files. The notes are back. Those that nobody removed must stay. Breaks P20.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
ways="touched renamed appended replaced"
must lab settle
must lab cut skarv
for way in $ways; do for site in bergen skarv; do
    must save "$(mnt $site-1)/$way" lines
    for note in $site common stays-$site; do must setfattr -n user.$note -v $site "$(mnt $site-1)/$way"; done
done; done
must lab heal
settle
must lab cut skarv
for way in $ways; do for note in bergen skarv common; do must setfattr -x user.$note "$B/$way"; done; done
must touch "$S/touched"
must mv "$S/renamed" "$S/renamed-now"
must sh -c 'echo more >>"$0"' "$S/appended"
program editor
must does editor "import shutil; os.chdir('$S'); open('new', 'w').write('other'); shutil.copystat('replaced', 'new'); os.rename('new', 'replaced')"
sleep 2.5
must lab heal
settle
# The common note's other value shows as a copy, which nobody has removed.
copy='user.common (conflict 70840079)'
for way in $ways; do
    left=$(getfattr --absolute-names "$B/$way"* | grep ^user | grep -v hawser | xargs)
    [ "$left" = "$copy user.stays-bergen user.stays-skarv" ] && [ "$(getfattr --absolute-names --only-values -n "$copy" "$B/$way"*)" = bergen ] || wrong+=" $way ($left)"
done
[ -z "${wrong:-}" ] || shows "wrong attributes:$wrong"
holds
