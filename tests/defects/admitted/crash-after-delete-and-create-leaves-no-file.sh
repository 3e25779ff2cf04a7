#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A program saves a drawing by deleting it and making it anew. Its node is killed before any of the new bytes are durable. The drawing is gone, and only
#   the history has it. docs/semantics.md, "Files that stay open", says that the last whole version keeps the name.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must save "$B/plan.dwg" first
settle
program editor
must does editor "$(control || echo "os.unlink('$B/plan.dwg')")
file = os.open('$B/plan.dwg', os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(file, b'sec')"
must lab restart bergen
settle
grep -qs first "$B/plan.dwg" || shows "the last whole version has lost its name; the tree has [$(ls "$B")]"
holds
