#!/bin/bash
# Harm: wrong answer
# Needs: an older kernel, or a node without root's powers
# Story: A node is started where the kernel or its own privileges cannot give right answers, and serves like any other.
#   It must name each risk and not start, unless that very risk has been accepted. The older kernels are stand-ins.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
must cc -shared -fPIC -DMARK="\"$T/hidden\"" -o "$T/older.so" "$(dirname "$0")/older.c"
# Those of the kernel that this runs on.
if kernel_is_fit; then OWN=; else OWN=lost-sync,mixed-reads,; fi
# The runner gives each story process ids of its own.
[ "$(readlink /proc/self/ns/pid)" = 'pid:[4026531836]' ] || OWN+=outside-programs,

has_begun_or_ended() { have_ended "$NODE_PID" || "$HAWSER" status --data "$D"; }

# serves RISKS COMMAND...: whether the node serves under that command, with those risks accepted.
serves() {
    HAWSER_ACCEPT_RISKS=$1 "${@:2}" "$HAWSER" serve --data "$D" --mount "$M" >"$T/log" 2>&1 &
    NODE_PID=$!
    must within 90 has_begun_or_ended
    if have_ended "$NODE_PID"; then
        wait "$NODE_PID"
        [ $? = 1 ] || untried "the node died as it started"
        ! grep -qF " $M " /proc/mounts || shows "a node that did not start has left its mount"
        return 1
    fi
    # The node may have mounts of its own.
    must save "/proc/$NODE_PID/root$M/note" "$*"
    kill "$NODE_PID"
    wait "$NODE_PID" || untried "the node did not stop cleanly"
}

# needs RISK CURE COMMAND...
needs() {
    local others
    others=$(printf '%s\n' lost-sync mixed-reads unguarded-copies hidden-programs outside-programs | grep -vx "$1" | paste -sd,)
    ! serves "$others" "${@:3}" || shows "the node serves under ${*:3}, and nobody has accepted $1"
    grep -q "^hint: $1: .*$2" "$T/log" || shows "the refusal does not say that $1 needs $2"
    serves "$OWN$1" "${@:3}" || shows "the node does not start although $1 is accepted"
    grep -q "accepted risk.*$1" "$T/log" || shows "the log does not have the risk $1"
}

serves "$OWN" env || shows "the node does not start on a machine that has no other risk"
needs mixed-reads "Linux 6.6" env LD_PRELOAD="$T/older.so"
needs hidden-programs CAP_SYS_PTRACE setpriv --bounding-set -sys_ptrace
cat >"$T/deaf.c" <<'C'
#include <errno.h>
int fanotify_init(unsigned flags, unsigned modes) { errno = ENOSYS; return -1; }
C
must cc -shared -fPIC -o "$T/deaf.so" "$T/deaf.c"
needs unguarded-copies fanotify env LD_PRELOAD="$T/deaf.so"
# After 7.3 the kernel may pass a sync on to plain FUSE too.
if printf '%s\n7.4\n' "$(uname -r)" | sort --version-sort --check=quiet; then
    needs lost-sync "Linux 6.18" setarch --uname-2.6
    # shellcheck disable=SC2016
    needs lost-sync "a loop device" unshare --mount sh -c 'mount --bind /dev/null /dev/loop-control && exec "$@"' sh
fi
refused "^hint: outside-programs: .*PID namespace" env HAWSER_ACCEPT_RISKS="${HAWSER_ACCEPT_RISKS%,outside-programs}" unshare --pid --fork --kill-child --mount-proc \
    timeout --preserve-status 90 "$HAWSER" serve --data "$D" --mount "$M" || shows "a node serves programs that it cannot see, and nobody has accepted that"
refused "the risks are lost-sync" "$HAWSER" serve --data "$D" --mount "$M" --accept-risks all || shows "a risk needs no name"
holds
