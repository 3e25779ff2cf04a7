#!/bin/bash
# Harm: wrong answer
# Promise: docs/semantics.md (it comes back "as a conflict copy, if its name is taken"), P9, P20, P59
# Needs: plain use, on two nodes of a site
# Story: A logger has a line staged. Another node replaces the log by a rename, as `sed -i` or a rotation does. The logger's next save brings the old log back
#   as a conflict copy, as the manual says. Its save after that gives the old log the name, and the new file becomes the copy. A logger that never syncs
#   makes both saves by itself. Before 767a67ac the new file kept its name. In the control the logger saves only once.
# Cause: crates/fs/src/open/save.rs, `submit`: the handle was opened by the real name, so its saves still say `reclaim` after `outlives_removal` has made the copy.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) B=$(mnt bergen-2)
must save "$A/log" old
program logger
must does logger "log = os.open('$A/log', os.O_WRONLY | os.O_APPEND); os.write(log, b'one\n')"
must save "$B/next" new
must mv "$B/next" "$B/log"
must does logger "os.fsync(log)"
control || must does logger "os.write(log, b'two\n')"
must does logger "os.close(log)"
[ "$(cat "$B/log")" = new ] || shows "$(cd "$B" && grep . -- * | xargs -d '\n')"
holds
