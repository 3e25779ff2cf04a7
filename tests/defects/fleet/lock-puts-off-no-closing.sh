#!/bin/bash
# Harm: security
# Promise: P26; semantics.md, Locks and other sites.
# Needs: plain use
# Story: A program at Bergen has locked some files. The vessel saves or renames each, and closes it in another way. Nobody whom that shuts out may
#   open them at Bergen, and one that is opened up again can be read again. In the control nothing is locked.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
files=(listed regrouped renamed moved unwritable)
must mkdir -m 700 "$B/safe"
for file in "${files[@]}"; do must install -m 660 -o 1001 -g 7000 /etc/passwd "$B/$file"; done
settle
program holder
for file in "${files[@]}"; do
    control || must does holder "import fcntl; $file = open('$B/$file'); fcntl.flock($file, fcntl.LOCK_SH)"
done
for file in listed regrouped unwritable; do must save "$S/$file" secret; done
must mv "$S/renamed" "$S/other"
must on skarv-1 wait
must as 1002 cat "$B/listed"
must setfacl -m u:1002:- "$S/listed"
must chgrp 7001 "$S/regrouped"
must chmod 600 "$S/other"
must mv "$S/moved" "$S/safe"
must chmod 640 "$S/unwritable"
fails() { ! as 1002 "$@"; }
for file in listed regrouped renamed moved; do
    within 30 fails cat "$B/$file" || shows "the $file file is still open to somebody who was shut out"
done
within 30 fails sh -c ": >>'$B/unwritable'" || shows "the group can still write"
within 30 as 1001 cat "$B/listed" || shows "the owner is shut out too"
must setfacl -b "$S/listed"
within 30 as 1002 cat "$B/listed" || shows "the file stays closed"
holds
