#!/bin/bash
# Harm: security: Ola reads what Kari saved to a file that she had opened in a closed folder
# Promise: P26, P165
# Needs: one cut, and a site of several nodes
# Story: Kari closes her folder ashore, and opens a letter in it. At sea Ola moves the letter into the open. His move arrives, and he opens it
#   on another of the office's nodes, as `tail -f` would. She saves, and he must not read that. In the control he tries on her node.
# Cause: only the writer's node knows of the guards that her save will bring (`is_due_back` in fs/src/open/opening.rs).
#   The save takes the file back, and a handle that another node has given out follows it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:2 skarv
B=$(mnt bergen-1) S=$(mnt skarv-1) HIS=$(mnt bergen-2)
! control || HIS=$B
must chmod 777 "$B"
must as 7001 mkdir -m 777 "$B/kari"
must as 7001 sh -c "umask 022; echo blank >'$B/kari/letter'"; settle
must lab cut skarv
must as 7002 mv "$S/kari/letter" "$S"
must as 7001 chmod 700 "$B/kari"
program kari
program ola
must does kari "os.setgroups([]); os.setegid(7001); os.seteuid(7001); file = os.open('$B/kari/letter', os.O_RDWR); os.seteuid(0)"
must lab heal skarv; settle

must does ola "os.setgroups([]); os.setegid(7002); os.seteuid(7002)
try: file = os.open('$HIS/letter', os.O_RDONLY)
except (PermissionError, FileNotFoundError): file = None
finally: os.seteuid(0)"
must does kari "os.write(file, b'secret'); os.fsync(file); os.close(file)"
must does ola "try: text = os.pread(file, 99, 0) if file else b''
except OSError: text = b''"
does ola "assert b'secret' not in text" >/dev/null || shows "Ola reads her save, which is in $(cd "$B" && find . -name letter)"
holds
