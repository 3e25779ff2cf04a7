"""Keeps every test's verdict and time, so that rates of failure come from data.

Each run adds to target/test-record.tsv, or to the file that HAWSER_TEST_RECORD names.
"""

import functools
import os
import subprocess
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
COLUMNS = ("time", "commit", "test", "verdict", "seconds", "pressure")


@functools.cache
def commit() -> str:
    described = subprocess.run(["git", "describe", "--always", "--dirty", "--exclude=*"], cwd=ROOT, capture_output=True, text=True)
    return described.stdout.strip() or "unknown"


def pressure() -> str:
    """For how much of the last minute some task has waited for a core, for a disk, and for memory."""
    files = [Path("/proc/pressure", resource) for resource in ("cpu", "io", "memory")]
    return " ".join(f"{file.name} {file.read_text().split()[2].removeprefix('avg60=')}%" for file in files if file.exists())


def record(test: str, verdict: str, seconds: float) -> None:
    path = Path(os.environ.get("HAWSER_TEST_RECORD", ROOT / "target/test-record.tsv"))
    path.parent.mkdir(parents=True, exist_ok=True)
    row = (time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), commit(), test, verdict, f"{seconds:.0f}", pressure())
    with path.open("a") as file:
        file.write("".join("\t".join(line) + "\n" for line in ([row] if file.tell() else [COLUMNS, row])))
