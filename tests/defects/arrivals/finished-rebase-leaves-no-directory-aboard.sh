#!/bin/bash
# Harm: wrong answer
# Story: The office packs a repository, and then rebases a branch. The vessel lacks the pack, so it has the repository as it was. But it also had an empty
#   `.git/rebase-merge`, whose making showed at once and whose removal waited. So git aboard said that it was rebasing, and refused to begin.
#   And `hawser log` said of each folder whose removal waited that it had been kept.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
export GIT_CONFIG_GLOBAL=$T/gitconfig
printf '[user]\nname = Kari\nemail = kari@example.com\n' >"$GIT_CONFIG_GLOBAL"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must git init --template= "$B/code"
commit() { must git -C "$B/code" add .; must git -C "$B/code" commit -m "$1"; }
must save "$B/code/notes" first; commit first
settle
must on bergen-1 link skarv --wait '*.pack' --wait 'tmp_pack_*'; settle
must dd if=/dev/urandom of="$B/code/model" bs=300k count=1; commit second
must git -C "$B/code" gc
must git -C "$B/code" -c sequence.editor='sed -i 1ibreak' rebase --interactive HEAD~
sleep 3
must git -C "$B/code" rebase --continue
sleep 3; must mkdir "$B/end"; must within 90 test -d "$S/end"
must sh -c "! ls '$S'/code/.git/objects/pack/*.pack"

within 20 test ! -e "$S/code/.git/rebase-merge" || shows "aboard, git says: $(git -C "$S/code" --no-optional-locks status | xargs)"
must on skarv-1 log "$S/code"
! grep "was kept" "$T/must.out" || shows "the log calls a removal that waits a conflict"
git -C "$S/code" fsck || shows "the repository aboard is damaged"
must on bergen-1 link skarv --wait none; settle
diff -r "$B" "$S" || shows "the sites differ in the end"
holds
