#!/bin/bash
# Story: A drawing is saved twice and renamed to hull.dwg.old. Another is deleted at sea while the office edits it, and so is kept.
# Harm: `hawser log` says that both were deleted, and hull.dwg.old has no history. A restore to before the rename removes it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/hull.dwg" first
must save "$B/keel.dwg" first
settle
before=$(date -u '+%F %T UTC')
must lab cut skarv
sleep 2
must save "$B/hull.dwg" second
must save "$B/keel.dwg" second
must rm "$S/keel.dwg"
must mv "$B/hull.dwg" "$B/hull.dwg.old"
must lab heal
settle

on bergen-1 log "$B" >"$T/log.txt" || untried "no log"
cat "$T/log.txt"
! grep -q deleted "$T/log.txt" || shows "the log says: $(grep deleted "$T/log.txt")"
grep -q 'moved hull.dwg to hull.dwg.old$' "$T/log.txt" || shows "the log lacks the rename"
grep -q 'tried to delete keel.dwg' "$T/log.txt" || shows "the log lacks the delete that was undone"
for id in $(on bergen-1 history "$B/hull.dwg.old" | awk '/ UTC /{print $1}'); do
    on bergen-1 history "$B/hull.dwg.old" --cat "$id"
done | grep -qx first || shows "hull.dwg.old lacks the first version"
must on bergen-1 restore "$B/hull.dwg.old" --at "$before" --yes
[ "$(cd "$B" && grep -H . hull*)" = hull.dwg:first ] || shows "the restore left: $(cd "$B" && grep -H . hull*)"
holds
