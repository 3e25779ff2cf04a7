#!/usr/bin/env python3
"""table.py RESULT.json...: where the time went in a run of `long-log`, from its six machines' results, as Markdown."""

import json
import math
import sys
from pathlib import Path
from typing import Any

Machine = dict[str, Any]


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(len(values) * share) - 1]


def row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |")


def heading(*cells: object) -> None:
    print()
    row(*cells)
    print("|---" * len(cells) + "|")


def growth(machine: Machine, part: str, until: float) -> dict[str, float]:
    """How much each figure in one part of the samples had grown by that time."""
    first, last = machine["samples"][0], min(machine["samples"][1:], key=lambda it: abs(it["at"] - until))
    return {name: figure - first[part].get(name, 0) for name, figure in last[part].items()}


def print_phases(machines: list[Machine]) -> None:
    heading("Seconds from link-up", "Half", "90%", "Last", "Each")
    for site in "shore", "vessel":
        for tenths in 0, 5, 10:
            print_phase(f"{site} shows {tenths}0% of the other's work", [it["phases"][f"shows {tenths}0%"] for it in machines if it["site"] == site])
    for phase in "committed", "readable", "landed":
        print_phase(f"All is {phase}", [it["phases"][phase] for it in machines])


def print_phase(name: str, times: list[float]) -> None:
    row(name, *(quantile(times, share) for share in (0.5, 0.9, 1)), ", ".join(map(str, times)))


def print_shares(title: str, names: list[str], figures: list[dict[str, float]]) -> None:
    heading(title, *names)
    for kind in sorted({kind for it in figures for kind in it}):
        shares = [it.get(kind, 0) / sum(it.values()) for it in figures]
        if max(shares) >= 0.001:
            row(kind, *(f"{share:.1%}" for share in shares))


def cores(grown: dict[str, float]) -> dict[str, float]:
    busy = sum(grown[it] for it in ("user", "nice", "system", "irq", "softirq"))
    waits = {"idle, with the disk at work": grown["iowait"], "idle otherwise": grown["idle"], "taken by the host": grown["steal"]}
    return {"computing: the node": grown["node"], "computing: all else": busy - grown["node"], **waits}


def main() -> None:
    machines = [json.loads(Path(it).read_text()) for it in sys.argv[1:]]
    if not machines:
        sys.exit(__doc__)
    names = [f"{it['site']}, {it['role']}" for it in machines]
    until = quantile([it["phases"]["landed"] for it in machines], 0.9)
    print_phases(machines)
    grown = [growth(it, "counters", until) for it in machines]
    print_shares(f"The cores, in the first {until:.0f} s", names, list(map(cores, grown)))
    print_shares("The node's time", names, [growth(it, "looks", until) for it in machines])
    print_shares("Its processor time, by thread", names, [growth(it, "threads", until) for it in machines])
    heading("", *names)
    row("processor, s", *(round(it["node"]) for it in grown))
    for kind in sorted({kind for it in grown for kind in it if kind.startswith(("written", "sent", "received"))}):
        if any(figures := [round(it.get(kind, 0) / 1e6) for it in grown]):
            row(f"{kind}, MB", *figures)
    for kind in sorted({kind for it in grown for kind in it if kind.startswith("busy")}):
        row(kind, *(f"{it.get(kind, 0) / until:.0%}" for it in grown))
    for kind in "quiet_ms", "busy_ms":
        row(f"saves, {kind}: median, p99, slowest", *(", ".join(f"{quantile(it[kind], share):.0f}" for share in (0.5, 0.99, 1)) for it in machines))
    row("saves while busy", *(len(it["busy_ms"]) for it in machines))
    for kind in "peak_memory_mb", "entries", "last_role", "checked":
        row(kind, *(it.get(kind, "") for it in machines))


main()
