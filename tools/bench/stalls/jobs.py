#!/usr/bin/env python3
"""User 7002's jobs save new files side by side, and then read each back. Run it as root."""

import argparse
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("top", type=Path, help="a new directory, which gets the folders 0, 1 and so on")
parser.add_argument("--jobs", type=int, required=True)
parser.add_argument("--folders", type=int, required=True)
parser.add_argument("--seconds", type=float, required=True, help="only a first save begins later")
parser.add_argument("--rate", type=float, default=float("inf"), help="saves a second, of all jobs together")
parser.add_argument("--bytes", type=int, default=16384, help="in each file")
parser.add_argument("--started", type=Path, help="a file to make when the jobs begin")
options = parser.parse_args()
noise = os.urandom(options.bytes)


def content(path: Path) -> bytes:
    """Its name is in every page, so that no two files share a chunk."""
    parts = memoryview(noise)
    return os.fsencode(path).join(parts[at : at + 4096] for at in range(0, len(noise), 4096))


def work(job: int) -> list[Path]:
    saved: list[Path] = []
    while (due := began + (len(saved) + random.random()) * options.jobs / options.rate) < end and (not saved or time.monotonic() < end):
        time.sleep(max(0, due - time.monotonic()))
        saved.append(options.top / str(job % options.folders) / f"{job}-{len(saved)}.dwg")
        with saved[-1].open("wb") as file:
            file.write(content(saved[-1]))
            file.flush()
            os.fsync(file.fileno())
    return saved


os.umask(0)
for folder in range(options.folders):
    (options.top / str(folder)).mkdir(parents=True)
os.setgid(7000)
os.setuid(7002)
if options.started:
    options.started.touch()
began = time.monotonic()
end = began + options.seconds
with ThreadPoolExecutor(options.jobs) as pool:
    paths = [path for saved in pool.map(work, range(options.jobs)) for path in saved]
    print(f"{options.jobs} jobs made {len(paths) / (time.monotonic() - began):.0f} saves a second")
    if not all(pool.map(lambda path: path.read_bytes() == content(path), paths)):
        sys.exit("a file has wrong bytes")
