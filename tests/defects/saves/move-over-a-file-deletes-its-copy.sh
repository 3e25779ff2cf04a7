#!/bin/bash
# Harm: lost data
# Needs: plain use
# Story: The crew and the office have each saved a plan.dwg, so the crew's is a conflict copy. A file manager aboard has only previewed the crew's, while
#   that had the name. With it somebody moves an old, unrelated file over plan.dwg, to be rid of the office's. The crew's copy, which nobody has touched, is
#   deleted at every site, and the office's file becomes a copy. docs/conflicts.md: "A copy stays until you remove it"; only "programs that
#   write the whole file" trade places with theirs. P1.
# Cause: crates/tree/src/local/namespace.rs, `rename`: any file that is moved over an unread version goes to `replace` with `Source::Basis`, however
#   old it is and whoever made it. `keep_both` (local/stale.rs) then takes it for the next version of the caller's `own_copy`.
# Remedy: a file that is not new, or that the caller did not write, is made from no copy (`Source::Nothing`).
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/template.dwg" "a template"
settle
must lab cut skarv
must save "$B/plan.dwg" "the office's plan"
program manager
must save "$S/plan.dwg" "a week of work"
must does manager "open('$S/plan.dwg').read()"
sleep 1; must lab heal skarv; settle
must grep -q week "$S"/plan*conflict*

if control; then must mv "$S/template.dwg" "$S/plan.dwg"; else must does manager "os.rename('$S/template.dwg', '$S/plan.dwg')"; fi
settle
grep -qr week "$S" && holds "the copy is still there"
shows "the crew's copy is gone; there is: $(cd "$B" && grep -r . | tr '\n' ';')"
