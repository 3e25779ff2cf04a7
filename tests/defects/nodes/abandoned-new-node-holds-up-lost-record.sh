#!/bin/bash
# Harm: hang
# Needs: three faults
# Story: As in abandoned-new-node-makes-reads-hang, a vessel's second node has died while it copied. But here the first has lost the end of a pack and its index, so a
#   file is missing rather than damaged. A read of that file must fail with EIO all the same, and so must a save that needs the lost part. Both waited for the newcomer for ever.
# Cause: crates/site/src/bytes/mod.rs. `read` did without the newcomer only if the store called the blob damaged, and this one is missing. `hold` never did.
. "$(dirname "$0")/../lib.sh"

up <<X
[[site]]
name = "skarv"
spares = 1
X
SURVEY=$(mnt skarv-1)/survey.dat
head -c 12M /dev/urandom >"$SURVEY" || untried "cannot save"

if ! control; then
    # On a slow network it cannot finish.
    must lab exec skarv-1 tc qdisc add dev lan0 root tbf rate 1mbit burst 32k latency 20ms
    beside eval 'lab start skarv-2 >/dev/null 2>&1'
    must within 60 eval 'on skarv-1 node list | grep -q catching-up'
    must lab kill skarv-2
fi

must lab stop skarv-1
must truncate -s 1500k "$(data skarv-1)"/content/packs/*.pack
must rm -r "$(data skarv-1)/content/index"
must lab start skarv-1

noting() { "${@:2}" >/dev/null 2>&1; echo $? >"$1"; }

# ends NAME COMMAND...: the command must fail, and not for lack of time.
ends() {
    local name=$1; shift
    beside noting "$T/$name" "$@"
    within 40 test -s "$T/$name" || shows "the $name had neither returned nor failed after 40 s"
    [ "$(cat "$T/$name")" != 0 ] || untried "the $name did not meet the damage"
}
ends read cat "$SURVEY"
ends save dd if=/dev/zero of="$SURVEY" bs=1 count=1 seek=2000000 conv=notrunc,fsync
holds
