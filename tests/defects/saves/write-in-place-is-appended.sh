#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A program has a log open with O_APPEND, and mends its header with pwritev2(RWF_NOAPPEND). The header lands at the end.
. "$(dirname "$0")/../lib.sh"

sites bergen
M=$(mnt bergen-1)
must save "$M/log" "0 lines"
program logger
must does logger "f = os.open('$M/log', os.O_WRONLY | os.O_APPEND); RWF_NOAPPEND = 0x20"
does logger "os.pwritev(f, [b'1'], 0, RWF_NOAPPEND)" || holds "this kernel refuses the flag"
must does logger "os.close(f)"
[ "$(cat "$M/log")" = "1 lines" ] || shows "the log has: $(xargs <"$M/log")"
holds
