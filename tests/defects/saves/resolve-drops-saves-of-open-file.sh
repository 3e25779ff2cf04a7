#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A drawing has a conflict copy. An engineer has the drawing open and locked, and has begun to write. On another node somebody runs
#   `hawser resolve --keep copy` (or clicks it in the console). It succeeds. The engineer's fsync and close succeed too, but that save is in no file, no copy
#   and no history. Breaks P1 (the resolver could not see that save) and "The version that you do not keep stays in the history". Had the same
#   command run at another site, or after the writes were made durable without an fsync, it would have been kept or refused ("somebody at this site is writing to it").
# Cause: crates/tree/src/local/resolution.rs, `require_disposable`, asks only `is_being_written`, which knows holds but neither locks nor staged writes
#   (`Node::unsaved` has those, and `Plan::unlocked` exists). The rename then marks the inode as unlinked, and fs/src/open/save.rs, `try_save`, confirms saves to it.
#   `--keep original`, `--redo` and a `restore --version` that unlinks have the same gap.
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/hull.dwg" first
must lab settle
must lab cut skarv
must save "$B/hull.dwg" "work of bergen"
must save "$S/hull.dwg" "work of skarv"
must lab heal skarv
settle
program cad
must does cad "import fcntl; file = os.open('$B/hull.dwg', os.O_RDWR); fcntl.flock(file, fcntl.LOCK_EX); os.read(file, 99); os.write(file, b'a day of work\n')"
must on bergen-2 conflicts
control || on bergen-2 resolve "$(mnt bergen-2)/hull.dwg" --keep copy
does cad "os.fsync(file); os.close(file)" || holds "the save was refused"
settle
grep -rq "a day of work" "$B" && holds
for id in $(on bergen-1 history "$B/hull.dwg" | awk '/^  /{print $1}'); do
    on bergen-1 history "$B/hull.dwg" --cat "$id" | grep -q "a day of work" && holds "it is in the history"
done
shows "a confirmed save is in no file and not in the history"
