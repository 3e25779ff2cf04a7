#!/bin/bash
# Harm: lost data (a save that emptied a file), and wrong answer
# Promise: P1, P8, P20; the rule that a pause may cost time, but never a right answer
# Needs: one node of three is paused for over 10 s. Nothing crashes, and the program holds no lock.
# Story: A job reads its list of orders, and keeps that descriptor. It opens the list again with O_TRUNC, for the orders that fail, and works for over 20 s. Its node is paused, and resumed.
#   No order fails, and it closes both descriptors, with success. The old orders are back on every node for good, with no copy or record. In the control it closes the reader first.
# Cause: `save_writes_of` (crates/fs/src/open/closing.rs) takes any other descriptor of the process for `is_output_to_come`, and so skips `save_part`, and with it `resume`.
#   The release does the same, and nothing else takes back the name that `set_aside_rewrite` gave to the old version.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
must save "$A/witness" x
must save "$A/orders" "pay the yard"
settle
program job
program bystander
must does bystander "import fcntl; witness = open('$A/witness'); fcntl.flock(witness, fcntl.LOCK_EX)"
must does job "old = open('$A/orders'); old.read(); new = open('$A/orders', 'w')"
must within 40 test ! -s "$B/orders"
must lab pause bergen-3
# This lock comes free once the site has given the node up.
must flock -w 60 "$B/witness" true
within 5 test -s "$B/orders"
must lab resume bergen-3
must save "$A/is-back" x

control && must does job "old.close()"
must does job "new.close()"
settle
must does job "old.close()"
settle
[ ! -s "$B/orders" ] || shows "the list was emptied and closed, but has: $(cat "$B/orders"). $(on bergen-2 conflicts | head -n 1)"
holds
