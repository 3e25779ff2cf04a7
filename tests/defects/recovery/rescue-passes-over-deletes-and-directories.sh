#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: A vessel that is cut off deletes a file, renames a folder, and closes another to others. Neither folder has anything unsent in it. The vessel is
#   retired, and deletes one more file just before its work is rescued. None of the four changes was in the archive, or named by the command.
# Cause: crates/replica/src/status.rs, `unsent`, lists only files and empty directories that are shown.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/drafts" "$B/wages"
for name in obsolete last drafts/hull wages/may; do must save "$B/$name" "$name"; done
settle
must lab cut skarv
must rm "$S/obsolete"
must mv "$S/drafts" "$S/approved"
must chmod 700 "$S/wages"
must on bergen-1 site retire skarv --yes
must rm "$S/last"
on skarv-1 site rescue "$T/rescued.tar" 2>"$T/said" || untried "the rescue failed: $(cat "$T/said")"
for line in 'obsolete: it was deleted' 'last: it was deleted' 'drafts: it was moved to approved' 'wages: its rights'; do
    grep -q "^$line" "$T/said" || shows "the rescue does not say \"$line\", but: $(cat "$T/said")"
done
must on bergen-1 import - --to rescued <"$T/rescued.tar"
[[ -d $B/rescued/approved && $(stat -c %a "$B/rescued/wages") == 700 ]] || shows "the archive has only: $(tar tvf "$T/rescued.tar")"
holds
