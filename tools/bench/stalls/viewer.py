#!/usr/bin/env python3
"""viewer.py PATH SECONDS: user 7002 looks through a file by a read-only mapping, again and again. Run it as root."""

import mmap
import os
import sys
import time

os.setgid(7000)
os.setuid(7002)
end = time.monotonic() + float(sys.argv[2])
with open(sys.argv[1], "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
    at = 0
    while time.monotonic() < end:
        _ = mapping[at]
        at = (at + 65536) % len(mapping)
