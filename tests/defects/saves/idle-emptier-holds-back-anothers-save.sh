#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: What is left of idle-writer-undoes-anothers-save. The idle program has emptied the file itself, as `daemon >plan` does. Another program saves a whole
#   new version, which stays at its site for as long as the first runs. Breaks P17. In the control the first has only overwritten a byte.
# Outcome: that handle cannot be told from an output that its own job has opened again. So the save waits for it, and travels under a marked name.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/plan" first
settle
program daemon
must does daemon "file = os.open('$B/plan', os.O_WRONLY | $(control && echo 0 || echo os.O_TRUNC)); os.write(file, b'x')"
must sh -c "echo 'a whole new plan' >'$B/plan'"
if ! control; then
    ! within 10 grep -q whole "$S/plan" || shows "the vessel has a file that its first writer has not finished"
    must on skarv-1 wait
    grep -q whole "$S/plan (unfinished from bergen "* || shows "hawser wait succeeded, and the vessel lacks the save"
    must does daemon "os.close(file)"
fi
within 10 grep -q whole "$S/plan" || shows "the vessel still reads: $(cat "$S/plan")"
holds
