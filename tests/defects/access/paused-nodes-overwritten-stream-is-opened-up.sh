#!/bin/bash
# Harm: people get in who should not
# Needs: one node of three is paused while its client writes over a stream
# Story: A client writes over the secret notes of a private drawing, and its node is paused before the close. The drawing is opened up through another node.
#   That must fail, or nobody new may read the old notes. In the control the node is not paused.
# Cause: only the client's node knows that the stream is being overwritten.
# Remedy: tell the site, as `announce_overwrite` does for a file's bytes.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:3
M=$(mnt skarv-2)
must lab share skarv-3
windows_client
must client_does "cad = Client('10.42.1.3')
def begin(name, text): file = cad.open(name, READ | WRITE, disposition=5); cad.write(file, text); return file
cad.close(begin('hull', b'drawing')); cad.close(begin('hull:notes', b'SECRET'))"
must chmod 600 "$M/hull"
must client_does "begin('hull:notes', b'public')"
control || must lab pause skarv-3
refused "busy" timeout 90 chmod 644 "$M/hull" && holds
found=$(as 7001 /usr/bin/python3 -c 'import os, sys
print(*(os.getxattr(sys.argv[1], it) for it in os.listxattr(sys.argv[1]) if "DosStream" in it))' "$M/hull" 2>&1)
[[ $found != *SECRET* ]] || shows "another user reads $found"
holds
