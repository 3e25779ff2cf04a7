"""What a machine and its node are doing, read from /proc."""

import collections
import os
import re
import threading
import time
from pathlib import Path
from typing import Any

LOOKS_A_SECOND = 10
# A node's commands are executed, one after the other, by a thread of this name.
EXECUTOR = "contained"


def processor_seconds(pid: int) -> float:
    user, system = Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def peak_memory_mb(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def threads(pid: int) -> dict[str, tuple[str, str, float]]:
    """Each thread's name, state and seconds of processor time."""
    found = {}
    for thread in os.listdir(f"/proc/{pid}/task"):
        try:
            name, rest = Path(f"/proc/{pid}/task/{thread}/stat").read_text().split(" (", 1)[1].rsplit(") ", 1)
        except (OSError, IndexError):
            continue
        fields = rest.split()
        found[thread] = (re.sub(r"[-:#]?\d+$", "", name), fields[0], (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"))
    return found


def activity(now: dict[str, tuple[str, str, float]]) -> str:
    """What the node is at in one instant: the first of these that holds."""
    running = {name for name, state, _ in now.values() if state == "R"}
    if "reader" in running:
        return "executing side by side"
    if EXECUTOR in running:
        return "executing on one thread"
    if any(name.startswith("sitelog") for name in running):
        return "logging or applying"
    if any(state == "D" and name.startswith("sitelog") for name, state, _ in now.values()):
        return "waiting for the disk"
    return "other work only" if running else "asleep"


def counters(pid: int) -> dict[str, float]:
    """The machine's processor times in seconds, and what the node has written and the machine has carried, in bytes."""
    ticks = [int(it) / os.sysconf("SC_CLK_TCK") for it in Path("/proc/stat").read_text().split()[1:9]]
    found = dict(zip(["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"], ticks, strict=True))
    found["node"] = processor_seconds(pid)
    found["written"] = int(Path(f"/proc/{pid}/io").read_text().split("wchar:")[1].split()[0])
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        device, figures = line.split(":")
        found[f"received {device.strip()}"], found[f"sent {device.strip()}"] = int(figures.split()[0]), int(figures.split()[8])
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if int(fields[12]):
            found[f"busy {fields[2]}"] = int(fields[12]) / 1000
    return found


def watch(pid: int, zero: float, over: threading.Event) -> list[dict[str, Any]]:
    """One sample a second, whose figures all count up. Times are from `zero`."""
    samples, before = [], threads(pid)
    by_name: dict[str, float] = collections.defaultdict(float)
    looks: collections.Counter[str] = collections.Counter()
    while True:
        samples.append({"at": time.time() - zero, "counters": counters(pid), "threads": dict(by_name), "looks": dict(looks)})
        if over.is_set():
            return samples
        for _ in range(LOOKS_A_SECOND):
            time.sleep(1 / LOOKS_A_SECOND)
            now = threads(pid)
            looks[activity(now)] += 1
            for thread, (name, _, seconds) in now.items():
                by_name[name] += seconds - before.get(thread, ("", "", 0))[2]
            before = now
