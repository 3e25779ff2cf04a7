#!/bin/bash
# Harm: access widened
# Needs: ordinary use
# Story: Alice has files that were closed then and are open now, and the reverse: by mode, by access list, by their folder, or by a move. Bob must
#   get nothing of them from the past, on the mount or through Samba, nor from a folder that he entered while he could. Alice must get all.
. "$(dirname "$0")/../lib.sh"

sites skarv
as_service skarv-1
S=$(mnt skarv-1)
must lab share skarv
must mkdir -m 777 "$S/p"
cd "$S/p" || exit 2
# shellcheck disable=SC2016
must as 7001 sh -ec 'umask 0; mkdir opened closed moved listed group safe; chmod 700 opened safe; chgrp 7000 group; chmod 770 group
for dir in opened closed moved listed; do echo secret >$dir/secret; done
for file in was-closed is-closed is-hidden was-denied redacted; do echo secret >$file; setfattr -n user.note -v secret $file; done
chmod 600 was-closed; chmod 644 redacted; setfacl -m u:7002:- was-denied; echo first >group/shared'
must on skarv-1 wait
sleep 1.1; second=$(date +%s); sleep 1.1
past=$S/.hawser/past/$(date -u -d "@$second" +%F_%H.%M.%SZ)/p token=$(date -u -d "@$second" +@GMT-%Y.%m.%d-%H.%M.%S)
must as 7002 cat "$past/closed/secret" "$past/is-closed"
exec 8<"$past/closed"

# shellcheck disable=SC2016
must as 7001 sh -ec 'rm opened/secret; chmod 777 opened; chmod 700 closed; mv moved is-hidden safe; setfacl -m u:7002:- listed; chmod 600 is-closed
for file in was-closed was-denied redacted group/shared; do echo public >$file; done; chmod 666 was-closed; setfacl -b was-denied'
must on skarv-1 wait
smb() { lab exec skarv smbclient //10.42.1.1/tree -U "$1%$1" -s /dev/null -t 100 -c "$2" 2>/dev/null; }

found=$(as 7002 sh -c "cd '$past'; find . /dev/fd/8/; grep -rh secret .; getfattr -Rd .; cat /dev/fd/8/secret" 2>/dev/null)
[[ $found == *group/shared* && $found != *secret* ]] || shows "Bob finds: $found"
for file in {opened,closed,moved,listed}/secret was-closed is-closed is-hidden was-denied redacted; do
    { [ "$(as 7001 cat "$past/$file")" = secret ] && smb alice "get ${past#"$S"}/$file -" | grep -qx secret; } || shows "Alice cannot read her $file"
    { as 7002 cat "$past/$file" 2>/dev/null; smb bob "get $token/p/$file -; get ${past#"$S"}/$file -"; } | grep -qx secret && shows "Bob has read $file"
done
for dir in opened closed moved listed; do smb bob "ls $token/p/$dir/*; ls ${past#"$S"}/$dir/*" | grep -q secret && shows "Bob has listed $dir through Samba"; done
{ [ "$(as 7002 cat "$past/group/shared")" = first ] && smb bob "get $token/p/group/shared -" | grep -qx first; } || shows "Bob cannot read his group's file"
holds
