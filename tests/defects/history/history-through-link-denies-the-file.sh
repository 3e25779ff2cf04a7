#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: `current` is a link to a folder. `hawser history current/keel.dwg` says "no such file or directory" of a file that `cat` reads, and `hawser history current/`
#   succeeds and lists none of the folder's deleted files. operations.md says that such a path is refused unless it is a deleted directory's. P32.
# Cause: crates/hawser/src/ask.rs, `find_past_path`, no longer looks for links at all, even where no deleted directory had the name.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/hulls"
must save "$B/hulls/keel.dwg" keel
must save "$B/hulls/bow.dwg" bow
must ln -s hulls "$B/current"
sleep 3
must rm "$B/hulls/bow.dwg"
dir=$B/current; ! control || dir=$B/hulls
must cat "$dir/keel.dwg"
said=$(on bergen-1 history "$dir/keel.dwg" 2>&1)
[[ $said != *"no such file"* ]] || shows "of a file that is there: $said"
said=$(on bergen-1 history "$dir/" 2>&1) && [[ $said != *bow.dwg* ]] && shows "the deleted file is not listed: $said"
holds
