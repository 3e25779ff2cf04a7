#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: A site is backed up to a bucket, with a key. The bucket learns no name and no byte, and only that key gives the files back.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../pilot/loopback.bash"
. "$(dirname "$0")/backups.bash"

MOCKS=$MOCKS/../pilot
dest=http://127.0.0.1:9000/backups B=$(mnt bergen-1)
s3 bergen-1
found bergen-1 --listen 127.0.0.1:7400; must serve bergen-1
must furnish "$B"
works backup new-key "$T/key"; works backup new-key "$T/other"
fails_with "exists" backup new-key "$T/key"
works on bergen-1 backup create $dest --key "$T/key"
before=$(bytes_in "$T/s3/objects")
echo more >>"$B/hulls/h-204/lines.3dm"
survey "$B" >"$T/tree"
fails_with "give --key" on bergen-1 backup create $dest
fails_with "not the key" on bergen-1 backup create $dest --key "$T/other" --repair
works on bergen-1 backup create $dest --key "$T/key"
(($(bytes_in "$T/s3/objects") - before < 1000000)) || shows "the second backup stored the file again"
stop bergen-1

! grep -rla -e tender -e bergen "$T/s3/objects" || shows "the above can be read"
[ "$(grep -rLa '^age-encryption.org/v1' "$T/s3/objects")" = "$T/s3/objects/hawser-backup" ] || shows "not all objects are age files"
fails_with "give --key" backup restore $dest --to "$T/out"
works backup verify $dest --key "$T/key"
works backup restore $dest --key "$T/key" --to "$T/out"; is_as "$T/out" "$T/tree"

largest=$(find "$T/s3/objects" -type f -size +10M)
flip "$largest"
fails_with "${largest##*%2F} has changed" backup verify $dest --key "$T/key"
grep -q '^hulls/h-204/lines.3dm: ' "$T/said" || shows "the damaged file is not named: $(cat "$T/said")"
holds
