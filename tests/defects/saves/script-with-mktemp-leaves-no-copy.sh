#!/bin/bash
# Harm: lost data
# Needs: plain use
# Story: A shell script reads a list. The vessel's version arrives. The script takes a temporary file from `mktemp`, writes its new list into that itself, and has
#   `mv` put it in place. The vessel's version is in no file, and no conflict is listed. docs/conflicts.md: another process may "rename the file that it has written into place". Breaks P4.
# Cause: crates/fs/src/editors/deputies.rs, `renaming_editor` and `who_has_read`, look only for the process that *created* the file. Here that is `mktemp`, which has read nothing.
# Remedy: whoever first writes an empty file is its maker too (`Editors::makers`).
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/list.txt" "as built"
settle
mkfifo "$T/go"
beside bash -c 'cd "$1"; read -r line <list.txt; : >"$2/read"; read -r <"$2/go"
if [ "${CONTROL:-}" ]; then new=list.new; else new=$(mktemp list.XXXXXX); fi
echo "$line, edited ashore" >"$new"; mv "$new" list.txt; : >"$2/saved"' script "$B" "$T"
must within 20 test -e "$T/read"
must save "$S/list.txt" "a week of work at sea"
settle
must grep -q week "$B/list.txt"
echo >"$T/go"
must within 20 test -e "$T/saved"
settle
grep -qr week "$S" && holds "$(ls "$S" | xargs -d '\n')"
shows "the vessel's version is in no file: $(cd "$S" && grep -r .)"
