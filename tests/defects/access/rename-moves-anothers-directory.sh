#!/bin/bash
# Harm: security
# Needs: a hostile user
# Story: Bob moves a directory of his own out of a shared folder. While that call is under way, Alice's directory takes its name on another node. Bob has
#   then moved hers to a new parent, which Linux allows only to those who may write it.
# Cause: the kernel checks the directory that it found, and the site moves whatever has the name.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) B=$(mnt bergen-2)
must install -d -m 770 -g 7000 "$A/shared"
must install -d -o 7002 "$A/bob" "$A/shared/bid"
must install -d -o 7001 "$A/shared/alices" "$A/shared/common"
must chmod 777 "$A/shared/common"
must as 7002 mv "$B/shared/common" "$B/bob/"
# A move out of a closed folder waits for a moment for a node that has just fallen silent.
must lab pause bergen-3
beside as 7002 /usr/bin/python3 -c "import os; print('ready', flush=True); os.rename('$B/shared/bid', '$B/bob/bid')" >"$T/bob.out" 2>/dev/null
BOB=$!
must within 30 test -s "$T/bob.out"
sleep 0.2
mv -T "$A/shared/alices" "$A/shared/bid"
wait $BOB
[ "$(stat -c %u "$A/bob/bid" 2>/dev/null)" != 7001 ] || shows "bob has moved alice's directory into his own"
holds
