#!/bin/bash
# Harm: wrong answers, unless the simulator's checks are at fault
# Needs: hawser-sim, beside the program
# Story: One or two shrunk seeds of each kind whose cause is not known. None has been tried on a real fleet.
# Cause: see journal/bugs/simulated-rare-seeds-break-checks.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

replays \
    seed-18014399249488776 \
    seed-70369484183002 \
    seed-2199763257864 \
    seed-70369484180974 \
    seed-9007199994743515 \
    seed-18014400323224858 \
    seed-2199763258804 \
    seed-9007201068485933 \
    seed-4503600367370833 \
    seed-9007201068486451 \
    seed-9007199994745683 \
    seed-740000305 \
    seed-2199763257008 \
    seed-9007201068490734 \
    seed-3299274884427 \
    seed-1125900646845583 \
    seed-2251800553685496 \
    seed-8100000994 \
    seed-8100003067 \
    seed-8100004580 \
    seed-8100004028 \
    seed-8100004720 \
    seed-8100006701 \
    seed-8100007878 \
    seed-8100012988 \
    seed-8100013396 \
    seed-9007199254744231
