#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Two sites that are cut apart each make a file called survey. The vessel takes a full backup with tar, the link returns, and
#   its file becomes a conflict copy. The next incremental backup (`tar --newer`, or `find -cnewer`) leaves that copy out, since its change time has not moved as a rename's would. Restoring
#   both archives gives a tree without the vessel's work. The same happens to a file that gives way to a directory, and to both files of one name in directories
#   that merge. Breaks semantics.md's first line and "Times"; the README tells people to rely on such backups.
# Cause: the name under which a file shows is worked out from its neighbours (crates/tree/src/view/names.rs), and only an object that is itself changed
#   gets a new `ctime` in its record. So whatever gains, loses or changes its shown name because of another object keeps its old change time.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/work" "$T/restored"
must lab settle
must lab cut skarv
name=survey
control && name=other
must save "$B/work/$name" "work of bergen"
must save "$S/work/survey" "work of skarv"
sleep 4
must timeout 20 tar -cf "$T/full.tar" -C "$S" work
sleep 1
must lab heal skarv
settle
must timeout 20 tar --newer "$T/full.tar" -cf "$T/next.tar" -C "$S" work
for archive in full next; do must tar -xf "$T/$archive.tar" -C "$T/restored"; done
said=$(timeout 20 diff -r "$S/work" "$T/restored/work") || shows "the backups lack a file: ${said//$S/}"
holds
