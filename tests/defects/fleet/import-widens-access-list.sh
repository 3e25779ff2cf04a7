#!/bin/bash
# Harm: security
# Needs: an administrator's command
# Story: A file is closed with `setfacl` while tar is between its mode and its attributes, so the archive has a wide mode and a narrow list. GNU tar
#   unpacks it with the list's rights. `import` succeeds, and everybody can read the file. A list that is damaged is taken in without a word.
# Cause: the tree keeps a list's mask, and the rights of the owner and of the others, in the mode. `import` stored both as they came.
. "$(dirname "$0")/../lib.sh"
sites bergen
M=$(mnt bergen-1)
echo salary >"$T/private"
must setfacl --set u::rw,u:7003:r,g::-,o::- "$T/private"
must tar c --format=pax --xattrs --mode=666 -f "$T/raced.tar" -C "$T" private
must python3 -c 'import sys, tarfile
with tarfile.open(sys.argv[1], "w") as tar:
    entry = tarfile.TarInfo("damaged"); entry.pax_headers = {"SCHILY.xattr.system.posix_acl_access": "junk"}; tar.addfile(entry)' "$T/damaged.tar"

must on bergen-1 import - <"$T/raced.tar"
as 7002 grep -qs salary "$M/private" && shows "somebody whom the list kept out reads the file"
as 7003 grep -q salary "$M/private" || shows "somebody whom the list let in cannot read the file"
must on bergen-1 import - <"$T/raced.tar"
on bergen-1 import - <"$T/damaged.tar" 2>&1 | grep -q "damaged: " || shows "a damaged list is not reported"
holds
