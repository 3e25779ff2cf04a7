#!/usr/bin/env bash
# Renumbering sheets that one program made, long after it has ended, turns another site's edit into a needless copy.
# Breaks: P20
# Needs: plain use
# Story: One program makes two sheets and ends. The office renumbers them while the vessel edits one. In the control each has its own maker.
# Cause: crates/fs/src/editors/mod.rs, `saver`, took the rename for a step of that program's save.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
make_sheets() { must python3 -c 'import pathlib, sys; [pathlib.Path(it).write_text(it[-2:]) for it in sys.argv[1:]]' "$@"; }
if control; then make_sheets "$B/s1"; make_sheets "$B/s2"; else make_sheets "$B/s1" "$B/s2"; fi
settle
must lab cut skarv
must mv "$B/s2" "$B/s3"
must mv "$B/s1" "$B/s2"
must save "$S/s2" edited
must lab heal skarv
# The second is for a copy that the first has brought about.
settle
settle
{ [ "$(cd "$B" && echo *)" = "s2 s3" ] && grep -q edited "$B/s3"; } || shows "the office has: $(ls -m "$B")"
holds
