#!/bin/bash
# Harm: a file is missing for a while; nothing is lost
# Needs: hawser-sim, beside the program
# Story: A site's save has been saved over, and the newer version has become a backup or a copy whose bytes are on their way. The order changes,
#   or the site has been restored, and it shows neither.
. "$(dirname "$0")/../lib.sh"

replays a-restored-sites-copy-has-been-saved-over \
    a-backup-arrives-before-its-delete-takes-effect \
    a-restored-sites-save-has-become-a-fork \
    a-restored-site-moves-a-backup-whose-mode-has-changed \
    a-forgotten-version-has-become-a-backup \
    a-dropped-draft-is-incoming-behind-a-pin \
    a-backup-has-no-free-name
