#!/bin/bash
# Harm: a user reads what the old server kept from him
# Needs: an archive that lists directories after their contents, and a tree that has an open directory of the same name
# Story: Kari's letters come early in such an archive, and her closed directory last. While the import runs, or for good if it
#   is broken off, anybody reads them. P26, P36.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
sites bergen
M=$(mnt bergen-1)
must install -d -m 755 "$M/home" "$M/home/kari"
must install -d -m 700 -o 7001 "$T/old/kari"
must install -d -m 755 "$T/old/kari/sent" "$T/old/kari/many"
cd "$T/old" || exit 2
echo salary | tee kari/letter >kari/sent/letter
touch kari/many/{1..600}
must tar cf "$T/old.tar" -b1 --no-recursion kari/letter kari/sent/letter kari/sent kari/many/{1..600} kari/many kari

{
    head -c -2048 "$T/old.tar"
    within 60 test -e "$M/home/kari/many/1" && { as 7002 grep -rls salary "$M" >"$T/read"; }
} | on bergen-1 import - --to home && shows "an archive that was cut short is said to be whole"
[ -e "$T/read" ] || untried "the import did not begin"
as 7002 grep -rls salary "$M" >>"$T/read"
on bergen-1 import - --to home <"$T/old.tar"
as 7002 grep -rls salary "$M" >>"$T/read"
[ ! -s "$T/read" ] || shows "another user reads $(sort -u "$T/read" | xargs)"
[ "$(grep -rl salary "$M" | wc -l)" = 2 ] || shows "the letters never arrive"
holds
