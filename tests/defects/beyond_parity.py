"""Makes the damage that a test has done to a node's packs more than parity mends. The argument is the node's data directory.

Each damaged stripe loses its seal too (crates/content/src/parity.rs). If only the seal was hit, a byte of the stripe goes with it.
Sound stripes, and packs without parity, stay as they are.
"""

import os
import re
import struct
import sys
import zlib
from pathlib import Path

LABEL, PARITY = 24, 4096
SEAL = LABEL + PARITY + LABEL


def spoil(pack: Path) -> None:
    with pack.open("r+b") as file:
        data = file.read()
        for found in re.finditer(b"\xb1Hp\x01(?=(.{16}))", data, re.DOTALL):
            start, end, stripe_sum, parity_sum = struct.unpack("<4I", found[1])
            if found.start() not in (end, end + LABEL + PARITY) or start >= end:
                continue
            first, parity, last = data[end : end + LABEL], data[end + LABEL : end + SEAL - LABEL], data[end + SEAL - LABEL : end + SEAL]
            if zlib.crc32(data[start:end]) == stripe_sum:
                if first == last and zlib.crc32(parity) == parity_sum:
                    continue
                middle = (start + end) // 2
                os.pwrite(file.fileno(), bytes([data[middle] ^ 0xFF]), middle)
            os.pwrite(file.fileno(), bytes(min(SEAL, len(data) - end)), end)


for pack in Path(sys.argv[1], "content/packs").rglob("*.pack"):
    spoil(pack)
