#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use; a crash for the last part
# Story: Relatives of idle-writer-undoes-anothers-save, in which the idle program's write has become durable. A whole save, from its node or another, must
#   reach the vessel. `hawser wait` must not succeed without a line that was appended, and that line must not give the half-done rewrite the name. Breaks P9 and P17.
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
B=$(mnt bergen-1) B2=$(mnt bergen-2) S=$(mnt skarv-1)
for name in near far appended-near appended-far; do must save "$B/$name" old; done
settle
program idle
# Opening a file up makes what has been written over it durable, as time would.
begin() { must does idle "f = os.open('$B/$1', os.O_RDWR); os.write(f, b'X'); os.fchmod(f, 0o666)"; }
begin near
begin far
echo new >"$B/near" && echo new >"$B2/far" || untried "a save failed"
for name in near far; do within 60 grep -q new "$S/$name" || shows "the vessel does not get the whole save of $name"; done

begin appended-near
echo line >>"$B/appended-near" || untried "an append failed"
sleep 3
if on skarv-1 wait --timeout 5 >/dev/null 2>&1; then grep -q line "$S/appended-near" || shows "wait has succeeded without the appended line"; fi
begin appended-far
echo line >>"$B2/appended-far" || untried "an append failed"
must lab kill bergen-1
kill -9 "${STARTED[@]}"
must lab start bergen-1
settle
all=$(cd "$S" && grep . -- * | xargs -d '\n')
for name in appended-near appended-far; do
    [ "$(cat "$S/$name")" = old ] || shows "half a rewrite has taken the name: $all"
    grep -qx line "$S/$name"* || shows "an appended line is in no file: $all"
done
holds
