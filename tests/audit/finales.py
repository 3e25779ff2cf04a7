"""What an administrator does to a fleet that has settled. Each finale records the `changes` that the tree should show afterwards."""
import hashlib
import os
import re
import shutil
import time
from contextlib import suppress

from clients import get, put
from content import fresh, make
from fleet import SITES, address_of, nodes_of
from judge import GONE
from record import now

HARMLESS = ["primary-away", "resolve", "bundle", "import", "small-edit", "used-token", "free-space"]
DRASTIC = ["old-site", "busy-backup", "lost-majority", "lost-site", "retire"]
KINDS = HARMLESS + DRASTIC


def digest(data):
    return hashlib.sha256(data).hexdigest()[:16]


class Finales:
    def __init__(self, trouble, dice):
        self.trouble, self.fleet, self.lab, self.give, self.dice = trouble, trouble.fleet, trouble.lab, trouble.give, dice
        self.primary, self.got = None, None

    def run(self):
        """After each, yields its kind and the sites that remain. One backup is restored, and then one site is lost in some way."""
        self.primary = (self.fleet.ask("skarv-1", "status", limit=10) or {}).get("primary", self.trouble.primary)
        others = [site for site in SITES if site != self.primary]
        places = {"primary-away": others, "lost-majority": [site for site in SITES if SITES[site] > 1], "lost-site": others, "retire": others,
                  "busy-backup": sorted(self.trouble.backed_up)}
        for choice in [[kind] for kind in HARMLESS] + [DRASTIC[:2], DRASTIC[2:]]:
            if choice := [kind for kind in choice if kind in self.trouble.kinds and places.get(kind, SITES)]:
                kind = self.dice.choice(choice)
                site = self.dice.choice(places.get(kind, list(SITES)))
                with self.trouble.recorder.call("finale", kind=kind, site=site, primary=self.primary) as self.got:
                    self.got.update(changes={}, shown=[], resolved=[], flaws=[])
                    getattr(self, kind.replace("-", "_").replace("import", "bring_in"))(site)
                self.lab("heal")
                yield kind, [other for other in SITES if (kind, other) != ("retire", site)]

    def node(self, site):
        return self.dice.choice(nodes_of(site))

    def hash_at(self, node, path):
        with suppress(FileNotFoundError):
            return digest(get(self.fleet.mount(node) / path))

    def note(self, node):
        version = fresh()
        path = f"note{version}"
        data = make(path, version, self.dice.choice([2, 700]))
        put(self.fleet.mount(node) / path, data)
        self.got["changes"][path] = digest(data)
        return path

    def look(self, node, path):
        self.got["shown"].append({"node": node, "path": path, "hash": self.hash_at(node, path)})

    def primary_away(self, site):
        reader = self.node(next(other for other in SITES if other not in (site, self.primary)))
        self.lab("cut", self.primary)
        path = self.note(self.node(site))
        self.give(reader, "wait", "--site", site, "--readable", "--timeout", "60")
        self.look(reader, path)

    def resolve(self, site):
        """One copy of each file."""
        node = self.node(site)
        conflicts = [conflict for conflict in self.fleet.ask(node, "conflicts") or [] if conflict["kind"] == "edit-edit" and conflict["copy_path"]]
        for path, conflict in {conflict["path"]: conflict for conflict in conflicts if "(conflict" not in conflict["path"]}.items():
            keep, copy = self.dice.choice(["original", "copy"]), conflict["copy_path"]
            if kept := self.hash_at(node, path if keep == "original" else copy):
                self.got["changes"] |= {path: kept, copy: GONE}
                self.got["resolved"].append(conflict["id"])
                self.give(node, "resolve", "--id", conflict["id"], "--keep", keep)

    def bundle(self, site):
        """To a site that is cut off."""
        here, there, disk = self.node(self.dice.choice([other for other in SITES if other != site])), self.node(site), str(self.fleet.folder / "bundle")
        self.lab("cut", site)
        path = self.note(here)
        time.sleep(4)
        self.give(here, "bundle", "export", disk)
        self.give(there, "bundle", "apply", disk)
        deadline = now() + 20
        while not self.hash_at(there, path) and now() < deadline:
            time.sleep(0.3)
        self.look(there, path)

    def bring_in(self, site):
        source = self.fleet.folder / "source"
        os.makedirs(source / "deep")
        self.got["changes"] |= {"imported": None, "imported/deep": None}
        for name, size in {"empty": 0, "small": 100, "deep/large": 1 << 20}.items():
            data = self.dice.randbytes(size) + bytes(size)
            put(source / name, data)
            self.got["changes"][f"imported/{name}"] = digest(data)
        self.give(self.node(site), "import", str(source), "--to", "imported")

    def small_edit(self, site):
        """In the middle of 6 MiB. No site may receive a tenth of that."""
        def received():
            time.sleep(3)
            self.lab("settle", "--timeout", 100)
            return [int(count) for count in re.findall(r"received (\d+)", self.fleet.lab("status").stdout.decode())]

        path, data = self.fleet.mount(self.node(site)) / "model", self.dice.randbytes(6 << 20)
        put(path, data)
        before, data = received(), data[:3 << 20] + b"an insertion" + data[3 << 20:]
        put(path, data)
        self.got["changes"]["model"] = digest(data)
        self.got["flaws"] += [f"a site received {now - then} bytes" for then, now in zip(before, received()) if now - then > len(data) // 10]

    def used_token(self, _):
        """Each that a node has joined with is tried again, from the machine of the primary's first node."""
        here = nodes_of(self.primary)[0]
        for number, token in enumerate(self.trouble.used_tokens):
            answer = self.fleet.lab("exec", here, self.fleet.program, "join", "--data", self.fleet.folder / f"thief{number}",
                                    "--listen", address_of(here).replace(":7400", ":7401"), "--token", token)
            self.got["flaws"] += ["a token worked twice"] * (answer.returncode == 0)

    def free_space(self, site):
        """Alone, with 150 MiB left on each disk, a site saves and deletes 300."""
        self.lab("cut", site)
        fillers, path = [self.fleet.disk(node) / "filler" for node in nodes_of(site)], self.fleet.mount(self.node(site)) / "scan"
        try:
            for filler in fillers:
                with filler.open("wb") as file:
                    os.posix_fallocate(file.fileno(), 0, max(1, shutil.disk_usage(filler.parent).free - (150 << 20)))
            for _ in range(10):
                put(path, self.dice.randbytes(30 << 20))
                time.sleep(2.5)
                path.unlink()
                time.sleep(2.5)
        finally:
            for filler in fillers:
                filler.unlink(missing_ok=True)

    def old_site(self, site, backup="old-site"):
        """A backup from when the site had one node may be superseded, and is then recovered."""
        node = self.node(site)
        self.lab("roll-back", site, backup)
        self.lab("start", site)
        deadline = now() + 15
        while now() < deadline:
            if any(alarm["kind"] == "superseded" for alarm in (self.fleet.ask(node, "status", limit=10) or {}).get("alarms", [])):
                self.give(node, "recover", "--yes")
                self.trouble.whole(site)
                break
            time.sleep(0.5)
        self.note(node)

    def busy_backup(self, site):
        self.old_site(site, "busy-backup")

    def lost_majority(self, site):
        survivor, *lost = self.dice.sample(nodes_of(site), SITES[site])
        for node in lost:
            self.lab("wipe", node)
        time.sleep(3)
        self.give(survivor, "recover", "--yes")
        self.note(survivor)
        for node in lost:
            self.lab("start", node)

    def lost_site(self, site):
        self.lab("wipe", site)
        time.sleep(10)  # a rebuild is refused while the site seems to answer
        first, *rest = nodes_of(site)
        self.trouble.join(first, self.node(self.primary), "--rebuild")
        self.note(first)
        for node in rest:
            self.trouble.join(node, first)
            self.note(node)

    def retire(self, site):
        self.note(self.node(site))
        self.give(self.node(self.primary), "wait", "--site", site, "--timeout", "60")
        self.give(self.node(self.primary), "site", "retire", site, "--yes")
        time.sleep(5)  # for every site to hear of it
        with suppress(OSError):
            put(self.fleet.mount(self.node(site)) / "after-retiring", b"must reach nobody")
        time.sleep(6)
        self.got["flaws"] += ["a retired site's save arrived"] * bool(self.hash_at(self.node(self.primary), "after-retiring"))
        deadline = now() + 60
        while (confirms := self.can_save(self.node(site))) and now() < deadline:
            time.sleep(1)
        self.got["flaws"] += ["a retired site still confirms saves"] * confirms
        self.lab("kill", site)

    def can_save(self, node):
        with suppress(OSError):
            put(self.fleet.mount(node) / "after-retiring", b"must be refused")
            return True
        return False
