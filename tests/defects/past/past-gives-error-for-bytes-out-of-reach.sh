#!/bin/bash
# Harm: wrong bytes
# Story: A vessel's disk spoils an old version that it once showed. While the link is cut, a read of it in `.hawser/past` must fail with EIO.
#   Once the link is back, the read must get the office's bytes.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
head -c 400k /dev/urandom >"$T/first"
must cp "$T/first" "$B/scan"; settle
sleep 1.1; old=$S/.hawser/past/$(date -u +%F_%H.%M.%SZ)/scan; sleep 1.1
must save "$B/scan" second; settle
must lab cut skarv
must lab stop skarv
must python3 -c 'import glob, sys
sample = open(sys.argv[2], "rb").read()[200000:200064]
packs = {pack: open(pack, "rb").read().find(sample) for pack in glob.glob(sys.argv[1] + "/content/packs/*.pack")}
assert max(packs.values()) >= 0
for pack, at in packs.items():
    if at >= 0:
        with open(pack, "r+b") as file: file.seek(at); file.write(bytes(64))' "$(data skarv-1)" "$T/first"
beyond_parity "$(data skarv-1)"
must lab start skarv

timeout 100 cat "$old" 2>&1 >/dev/null | grep -q Input/output || shows "bytes that are out of reach gave no error"
must lab heal skarv
must lab settle
within 60 cmp "$T/first" "$old" || shows "the old version does not come from the office: $(cmp "$T/first" "$old" 2>&1)"
holds
