#!/bin/bash
# Story: `hawser upgrade` is only checked, meets a full disk, and is killed at each rename that it makes. Until it has begun to move files in, the old ones must be
#   as they were, and running it again must always give the whole site. A node that had crashed is refused, since its last saves may be only in its site log.
. "$(dirname "$0")/../backups/backups.bash"
# shellcheck source=../../kept/lib.sh
. "$(dirname "$0")/../../kept/lib.sh"

unpack 2 fleet bergen:3 oslo skarv
D=$(data skarv-1)
must mv "$D" "$T/old"; must mkdir "$D"; must mount -t tmpfs -o size=1g none "$D"
trap 'umount -l "$D"; finish' EXIT
put_back() { find "$D" -mindepth 1 -delete; must cp -a --sparse=always "$T/old/." "$D"; }
contents() { (cd "$D" && find . -mindepth 1 -printf '%p %m %s %T@\n' | sort && find . -type f -exec cksum {} + | sort); }
put_back; contents >"$T/before"
is_untouched() { contents | diff "$T/before" - || shows "$1 has changed the above"; }

fails_with "hawser upgrade" on skarv-1 serve --mount "$(mnt skarv-1)"; is_untouched serve
works on skarv-1 upgrade --check; is_untouched --check
touch "$D/control.sock"; fails_with "not stopped cleanly" on skarv-1 upgrade; rm "$D/control.sock"
must mount -o "remount,size=$(($(df --output=used "$D" | tail -n 1) + 100))k" "$D"
fails_with "No space left" on skarv-1 upgrade; is_untouched "a full disk"
must mount -o remount,size=1g "$D"

for name in upgrade/format format identity rows log upgrade/identity upgrade/rows upgrade/log; do
    put_back
    ! strace -f -o /dev/null -P "$D/$name" -e trace=/^rename -e inject=/^rename:signal=KILL "$HAWSER" upgrade --data "$D" 2>/dev/null || untried "it never renames $name"
    fails_with "hawser upgrade" on skarv-1 serve --mount "$(mnt skarv-1)"
    works on skarv-1 upgrade
    works on skarv-1 upgrade
    open skarv-1; node=$!
    [ "$(cat "$(mnt skarv-1)"/{plain/versions,unsent/draft-save} | xargs)" = "third at the last moment" ] || shows "saves are lost after a kill at $name"
    [ $name != upgrade/log ] || is_as skarv skarv-1
    kill $node; wait $node
done 2>/dev/null
holds
