#!/bin/bash
# Harm: saved work is lost, with no trace.
# Promise: P2 (K145)
# Needs: plain use, two sites; one cut.
# Story: Two sites set the same extended attribute, or Windows stream, of a file, a folder, and a file that one of them also saves.
#   Both values must be at both sites afterwards, and the one that both replaced at neither. In the control they set different ones.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2016
stream='user.DosStream.notes:$DATA'
set_all() { setfattr -n "$stream$3" -v "$2" "$1/plan" && setfattr -n "user.note$3" -v "$2" "$1"/{bid,saved}; }
values() { getfattr --absolute-names -d "$1" | sed -n '/^user\.hawser/d; s/.*="\(.*\)"$/\1/p' | sort | xargs; }

office_and_vessel
must mkdir "$B/bid"
for file in plan saved; do must save "$B/$file" first; done
must set_all "$B" old ""
settle
must lab cut skarv
must save "$B/saved" second
must set_all "$B" office ""
must set_all "$S" vessel "${CONTROL:+2}"
must lab heal skarv
settle
for thing in {"$B","$S"}/{plan,bid,saved}; do
    [ "$(values "$thing")" = "office vessel" ] || shows "${thing##*/} has: $(values "$thing")"
done
holds
