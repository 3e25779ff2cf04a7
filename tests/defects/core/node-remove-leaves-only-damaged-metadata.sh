#!/bin/bash
# Harm: lost data
# Promise: P38 (replacing a node loses nothing), P102, and docs/site.md: "If only one node will be left, that first reads all that it stores."
# Needs: rot on one disk, and an administrator's command
# Story: A site's only server is replaced as the manual says: the new one is added, and the old one removed. A few bits of the new one's metadata have rotted.
#   `hawser node remove` succeeds and says to erase the old node, which had the only sound copy and can never come back. At its next start the new one
#   waits for ever, `hawser recover` refuses, and the whole tree is gone.
#   With KNOWN=1, `hawser verify` has reported the damage beforehand. In the control nothing rots.
# Cause: crates/site/src/bytes/fill.rs, `fill_with_everything`, scrubs only the content store of the last node, and not its tables or its site log.
#   voters.rs, `remove_node`, does not look at `Damage::metadata` either.
# Remedy: check the metadata of the node that stays, as `verify` does, and refuse while it is damaged.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:2
A=$(mnt skarv-1) B=$(mnt skarv-2)
name=survey-Qz7xK2vW9jLp
must save "$A/$name" soundings
must on skarv-1 wait
# Enough metadata for the first journal to give way to tables, and for the site log to drop its beginning.
has_aged() { ! compgen -G "$(data skarv-2)/rows/*/0.jnl" >/dev/null && [ ! -e "$(data skarv-2)/log/000000000001.log" ]; }
for round in $(seq 40); do
    must python3 -c 'import os, sys
for n in range(50):
    with open(f"{sys.argv[1]}-{n}", "wb") as f: os.setxattr(f.fileno(), "user.a", os.urandom(60000))' "$A/part-$round"
    has_aged && break
done
must on skarv-1 wait
are_whole() { [ "$(on skarv-2 node list | grep -cE 'leader|follower')" = 2 ]; }
must lab restart skarv-2
must within 60 are_whole

control || must python3 -c 'import os, re, sys
spots = [(path, it.start()) for path in sys.argv[2:] for it in re.finditer(re.escape(sys.argv[1].encode()), open(path, "rb").read())]
assert spots
for path, at in spots: os.pwrite(os.open(path, os.O_WRONLY | os.O_SYNC), b"!", at)' "${name:8}" "$(data skarv-2)"/rows/*/keyspaces/1/tables/*
[ -z "${KNOWN:-}" ] || on skarv-2 verify

on skarv-2 node remove 10.42.1.1:7400
LAB_S=20 lab restart skarv-2 >/dev/null 2>&1
is_readable() { timeout 10 grep -q soundings "$A/$name" "$B/$name"; }
within 10 is_readable && holds "the survey is there"
shows "the node with the only sound metadata was removed, and the site serves nothing"
