#!/bin/bash
# Harm: lost data
# Promise: "`git gc` leaves no site without its commits"; a version is kept if its replacement is lost
# Needs: a primary that is away, and a lost disk
# Story: While Bergen, the primary, is down, Skarv commits to a repository, and Terna gets that commit. Skarv runs `git gc`, of which only the entries
#   leave, so Terna keeps the objects. Terna sails, Bergen comes back and gets the entries, and Skarv's disk dies. When Terna returns, she deletes the last
#   copies of the commit's objects. The branch has been brought back and names that commit, so git fails at every site. No record names the objects.
# Cause: see journal/bugs/lost-pack-takes-commits-that-only-a-neighbour-had.md. In the control nothing is packed.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv terna
B=$(mnt bergen-1) S=$(mnt skarv-1) N=$(mnt terna-1)
export GIT_CONFIG_GLOBAL=$T/gitconfig
printf '[user]\nname = Crew\nemail = crew@example.com\n[safe]\ndirectory = *\n[init]\ndefaultBranch = main\n' >"$GIT_CONFIG_GLOBAL"
commits() { git -C "$1/tools" log --format=%s 2>&1 | xargs -d '\n'; }
has_both() { [ "$(commits "$1")" = "aboard ashore" ] && git -C "$1/tools" fsck --full; }
commit() {
    must dd if=/dev/urandom of="$1/tools/$2" bs=4k count=1
    must git -C "$1/tools" add "$2"
    must git -C "$1/tools" commit -m "$2"
}
# The entry of this folder is made last, and needs no bytes.
has_heard() { test -d "$1/last"; }
nothing_incoming() { on "$1" status --json | grep -q '"incoming_files": 0'; }
must git init "$B/tools"
commit "$B" ashore
settle

must lab stop bergen
commit "$S" aboard
must within 120 has_both "$N"
must within 120 nothing_incoming terna-1

# The entries cross, and the bytes do not.
must on skarv-1 link skarv --pause
control || must git -C "$S/tools" gc
sleep 4
must mkdir "$S/last"
must within 120 has_heard "$N"
has_both "$N" >/dev/null 2>&1 || shows "Terna has not waited for the pack: $(commits "$N")"
must lab cut terna
must lab start bergen
must within 120 has_heard "$B"

must lab wipe skarv
must lab start skarv
must on bergen-1 link skarv --resume
must within 180 nothing_incoming bergen-1
must lab heal
must on terna-1 wait --allow-missing --timeout 80
within 30 has_both "$N" || shows "Terna has lost a commit that she had, and git says: $(commits "$N")"
within 60 has_both "$B" || shows "Terna has the commit, and Bergen does not get it: $(commits "$B")"
holds
