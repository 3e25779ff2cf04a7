#!/bin/bash
# Harm: a save stays at its site, and loses its name in a crash
# Promise: P53, P9
# Needs: plain use, through NFS
# Story: Two users have a register open. Each writes its first record, and then each calls `fsync`, which succeeds. Nobody is half-way,
#   but the other site does not get the file. In the control the first has synced before the second writes.
# Cause: crates/fs/src/open/closing.rs, `sync_as`: a commit beside another user's writes does not note that its own user has finished,
#   so each waits for the other.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/register" "0000 the old register"
must chmod 777 "$B"
must chown 7001:7000 "$B/register"
must chmod 666 "$B/register"
settle
serve_nfs /ships
early=pass
! control || early="nfs.call('fsync', first)"
must by 7001 "other = Workstation('127.0.0.1', '/ships', 7002)
first = nfs.open('/register', os.O_WRONLY)
second = other.open('/register', os.O_WRONLY)
nfs.call('write', first, ctypes.c_uint64(4), '1111'); $early
other.call('write', second, ctypes.c_uint64(4), '2222')
for _ in range(2): nfs.call('fsync', first); other.call('fsync', second)"
must grep -q 2222 "$B/register"
within 25 grep -q 2222 "$S/register" && holds
must lab kill bergen-1
must lab start bergen-1
settle
shows "skarv did not get what both had synced, and after a crash the register reads '$(cat "$B/register")' among: $(ls "$B")"
