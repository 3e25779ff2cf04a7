#!/bin/bash
# Harm: access widened
# Needs: ordinary use
# Story: Alice has closed files and a folder to Bob by access lists, and has closed a folder that was open a moment ago. At a workstation, through
#   NFS-Ganesha, he must get no more than on the mount. A list that takes nothing from anybody is no obstacle.
. "$(dirname "$0")/../lib.sh"

sites bergen
as_service bergen-1
B=$(mnt bergen-1)
serve_nfs /ships
must install -d -m 2777 -g 7000 "$B/p"
must as 7001 sh -ec "cd '$B/p'; umask 22; mkdir closed listed; mkdir -m 777 listed/inner
echo secret | tee denied masked closed/file listed/inner/file; echo public | tee shared read-only
setfacl -m u:7002:- denied; setfacl -m u:7003:rw,g::-,o::- masked; setfacl -m u:7003:rwx,g::-,o::- listed
setfacl -m u:7003:r shared; setfacl -m u:7003:rw read-only"
must on bergen-1 wait
sleep 1.1; past=.hawser/past/$(date -u +%F_%H.%M.%SZ); sleep 1.1
must cat "$B"/p/{denied,masked}
must as 7001 chmod 700 "$B/p/closed"

for file in shared read-only; do [ "$(by 7002 "print(nfs.read('/p/$file'))")" = public ] || shows "Bob cannot read $file"; done
for deed in "read('/"{p/denied,p/masked,p/listed/inner/file,"$past"/p/closed/file}"')" "save('/p/"{masked,read-only}"', 'bob')" \
    "call('unlink', '/p/listed/inner/file')" "call('truncate', '/p/masked', ctypes.c_uint64(0))" \
    "call('opendir', '/p/listed', ctypes.byref(ctypes.c_void_p()))"; do
    by 7002 "nfs.$deed" 2>&1 | grep -q PermissionError || shows "Bob was not refused $deed"
done
[ "$(cd "$B/p" && cat masked read-only listed/inner/file | xargs)" = "secret public secret" ] || shows "Bob has changed a file"
by 7002 "nfs.call('opendir', '/p', ctypes.byref(ctypes.c_void_p()))" || shows "Bob cannot list the folder that they are in"
holds
