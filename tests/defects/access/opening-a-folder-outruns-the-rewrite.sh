#!/bin/bash
# Harm: security
# Needs: ordinary use
# Story: Kari writes over private files in her 0700 folders, and then opens the folders or moves the files out, before or after closing them. A
#   vessel hears of that before it has the new bytes. Nobody there may read the old ones, which were never open to anybody.
. "$(dirname "$0")/../lib.sh"

up <<TOML
[[site]]
name = "bergen"
[[site]]
name = "skarv"
link = { rate_mbit = 1, round_trip_ms = 50 }
TOML
B=$(mnt bergen-1) S=$(mnt skarv-1)
for way in closed open emptied moved last; do
    must install -d -m 700 -o 7001 "$B/$way"
    must as 7001 sh -c "umask 022; echo SECRET >'$B/$way/f'"
done
must rm "$B/last/f"
must install -d -m 777 "$B/public"
settle

must as 7001 dd if=/dev/urandom of="$B/closed/f" bs=1M count=16 conv=fsync
program kari
must does kari "a = os.open('$B/open/f', os.O_WRONLY | os.O_TRUNC); os.write(a, b'clean')"
must does kari "b = os.open('$B/emptied/f', os.O_WRONLY); os.ftruncate(b, 0)"
must does kari "c = os.open('$B/moved/f', os.O_WRONLY); os.write(c, b'public')"
must as 7001 mv "$B/moved/f" "$B/public/f"
within 60 test -e "$S/public/f" || untried "the move did not arrive"
control || must as 7001 chmod 755 "$B/closed" "$B/open" "$B/emptied"
must as 7001 chmod 755 "$B/last"
within 60 as 7002 ls "$S/last" || untried "the change of mode did not arrive"

leaked=$(as 7002 grep -rls SECRET "$S")
[ -z "$leaked" ] || shows "another user at skarv reads the old bytes of" $leaked
holds
