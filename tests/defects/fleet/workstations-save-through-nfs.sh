#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: Two engineers work through NFS-Ganesha, set up as the manual says. Their saves reach the vessel, and the vessel's reach them. What one has read
#   is no proof that the other has. A handle stays good when the kernel has dropped the inode. P1, P4.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
office_and_vessel
must install -d -m 777 "$B/hulls" "$B/hulls/h-204"
serve_nfs /ships/hulls
arrives() { must save "$S/hulls/lines" "$1"; must lab settle; }

must by 7001 "nfs.save('/lines', 'kari', os.O_CREAT); nfs.call('chmod', '/lines', 0o666)"
must lab settle
[ "$(cat "$S/hulls/lines") $(stat -c %u "$S/hulls/lines")" = "kari 7001" ] || shows "the save did not reach the vessel as its user's"
arrives "first aboard"
must by 7001 "nfs.save('/lines', 'kari again'); nfs.call('chmod', '/lines', 0o666)"
must lab settle
grep -q "first aboard" "$S"/hulls/lines?* || shows "a version that nobody had read left no copy"
arrives "second aboard"
[ "$(by 7002 "print(nfs.read('/lines'))")" = "second aboard" ] || shows "the vessel's save does not show"
before=$(on bergen-1 unread | grep -c hulls/lines)
must by 7001 "nfs.save('/lines', 'kari once more')"
must lab settle
grep -q "second aboard" "$B"/hulls/lines?* || [ "$(on bergen-1 unread | grep -c hulls/lines)" -gt "$before" ] ||
    shows "a colleague's reading passed for the saver's"

must save "$B/hulls/h-204/keel" keel
program server
must does server "libc, top = ctypes.CDLL(None, use_errno=True), os.open('$B', os.O_RDONLY)
handles = [ctypes.create_string_buffer(bytes([128]), 136) for _ in 'df']
for handle, path in zip(handles, [b'hulls/h-204', b'hulls/h-204/keel']):
    assert libc.name_to_handle_at(top, path, handle, ctypes.byref(ctypes.c_int()), 0) == 0"
# That empties the kernel's cache of this mount alone.
must mount --internal-only -o remount "$B"
does server "file, folder = (libc.open_by_handle_at(top, handle, os.O_RDONLY) for handle in reversed(handles))
assert os.read(file, 9) == b'keel\n' and os.listdir(folder) == ['keel'] and os.readlink(f'/proc/self/fd/{folder}') == '$B/hulls/h-204'" ||
    shows "a handle went stale"
holds
