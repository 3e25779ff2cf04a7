#!/bin/bash
# Harm: wrong answer. A rename succeeds, and moves a file that its client never opened
# Promise: P39, P2; docs/windows.md: "a program that has the file open keeps the old one"
# Needs: plain use, two sites
# Story: A Windows program has current/log.txt open. Another site archives that folder, and starts a new one with a log of its own. The program then renames
#   its file, through its handle, to done.txt. That is the other site's new log, which has left its folder. The program's file has not moved, and there is no record.
#   In the control the other site's changes arrive after the rename.
# Cause: Samba renames by the path that it remembers. `unlink` guards against that with `deletes_earlier_version`; `rename_checked` (crates/fs/src/names/mod.rs) does not.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$S/current"
must save "$S/current/log.txt" own
settle
must lab share skarv
windows_client
must client_does "job = Client('10.42.2.1'); file = job.open(r'current\log.txt', READ | DELETE, share=0); job.read(file, 4)"
control && must lab cut skarv
must mv "$B/current" "$B/archive"
must mkdir "$B/current"
must save "$B/current/log.txt" unrelated
control || settle
client_does "job.rename(file, 'done.txt')" || holds "the rename is refused"
must client_does "job.close(file)"
must lab heal
settle

grep -qs own "$S/done.txt" || shows "done.txt has '$(cat "$S/done.txt")', and the new folder has '$(ls -m "$S/current")'. $(on skarv-1 conflicts)"
holds
