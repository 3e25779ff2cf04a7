"""What an administrator does to a fleet that has settled. Each finale records the `changes` that the tree should show afterwards."""
import hashlib
import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from clients import OWNER, SNOOP, STYLES, get, put, store
from content import fresh, make, pack
from fleet import LINKS, SITES, VESSELS, address_of, nodes_of, site_of
from judge import GONE, RESTORES, RETIREMENTS
from record import now

HARMLESS = ["primary-away", "resolve", "bundle", "import", "small-edit", "used-token", "free-space", "two-cuts"]
KEYS = ["revoke", "new-authority"]
LOSSES = ["lost-majority", "lost-site", "retire"]
KINDS = [*HARMLESS, *RESTORES, *KEYS, *LOSSES]
# Only in runs of hubs, and in this order.
HUBS = ["hubs-fail", "zip-edit", "unread", "protected-history", "missing-version", "retire-absent"]
# Only in runs of rescues.
RESCUES = ["back-in-time", "rebuild-from-backup"]


def digest(data):
    return hashlib.sha256(data).hexdigest()[:16]


def comes_true(question, seconds):
    deadline = now() + seconds
    while not (answer := question()) and now() < deadline:
        time.sleep(0.5)
    return bool(answer)


class Finales:
    LAST = HUBS + RESCUES

    def __init__(self, trouble, dice):
        self.trouble, self.fleet, self.lab, self.give, self.dice = trouble, trouble.fleet, trouble.lab, trouble.give, dice
        self.primary, self.got = None, None

    def run(self):
        """After each, yields its kind and the sites that remain. One backup is restored, keys are replaced, and then one site is lost in some way."""
        self.primary = (self.fleet.ask("skarv-1", "status", limit=10) or {}).get("primary", self.trouble.primary)
        others = [site for site in SITES if site != self.primary]
        offices, backed_up = [site for site in SITES if SITES[site] > 1], sorted(self.trouble.backed_up)
        places = {"primary-away": others, "lost-majority": offices, "two-cuts": offices, "lost-site": others, "retire": others,
                  "busy-backup": backed_up, "cut-off-backup": backed_up, "new-authority": [self.primary],
                  "revoke": [site for site in SITES if site not in self.trouble.entrusted],
                  "hubs-fail": VESSELS, "missing-version": [site for site in others if SITES[site] == 1], "retire-absent": others}
        places |= {"stolen-server": places["revoke"], "stolen-and-retired": others}
        for choice in [[kind] for kind in HARMLESS] + [RESTORES] * (4 if "edit-after-restore" in self.trouble.kinds else 1) + [KEYS, LOSSES] + [[kind] for kind in self.LAST]:
            if choice := [kind for kind in choice if kind in self.trouble.kinds and places.get(kind, SITES)]:
                kind = self.dice.choice(choice)
                site = self.dice.choice(places.get(kind, list(SITES)))
                with self.trouble.recorder.call("finale", kind=kind, site=site, primary=self.primary) as self.got:
                    self.got.update(changes={}, shown=[], resolved=[], flaws=[], edits={})
                    getattr(self, kind.replace("-", "_").replace("import", "bring_in"))(site)
                self.lab("heal")
                yield kind, [other for other in SITES if kind not in RETIREMENTS or other != site]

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

    def await_file(self, node, path, seconds):
        deadline = now() + seconds
        while not self.hash_at(node, path) and now() < deadline:
            time.sleep(0.3)
        self.look(node, path)

    def two_cuts(self, site):
        """The one node that reaches both its neighbours reaches no other site."""
        middle, *ends = self.dice.sample(nodes_of(site), 3)
        others = [other for other in SITES if other != site]
        for pair in [ends, *([middle, other] for other in others)]:
            self.lab("cut", *pair)
        time.sleep(10)
        self.await_file(self.node(self.dice.choice(others)), self.note(middle), 60)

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
        self.await_file(there, path, 20)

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
        path = self.fleet.mount(self.node(site)) / "scan"
        with self.crowded(site):
            for _ in range(10):
                put(path, self.dice.randbytes(30 << 20))
                time.sleep(2.5)
                path.unlink()
                time.sleep(2.5)

    @contextmanager
    def crowded(self, site):
        fillers = [self.fleet.disk(node) / "filler" for node in nodes_of(site)]
        try:
            for filler in fillers:
                with filler.open("wb") as file:
                    os.posix_fallocate(file.fileno(), 0, max(1, shutil.disk_usage(filler.parent).free - (150 << 20)))
            yield
        finally:
            for filler in fillers:
                filler.unlink(missing_ok=True)

    def old_site(self, site, backup="old-site"):
        """A backup from when the site had one node may be superseded, and is then recovered."""
        self.lab("roll-back", site, backup)
        self.lab("start", site)
        self.note(node := self.recover_if_superseded(site))
        if "edit-after-restore" in self.trouble.kinds and self.dice.random() < 0.5:
            self.edit_documents(node)

    def edit_documents(self, node):
        """Some of those that its own site had been saving, and perhaps has saved again since the backup."""
        mount = self.fleet.mount(node)
        for path in [f"own/{author}/{style}/doc" for author in nodes_of(site_of(node)) for style in STYLES if self.dice.random() < 0.5]:
            read, data = self.hash_at(node, path), make(path, fresh(), 2)
            store(str(mount / path), self.dice.choice(["truncate", "rename", "recreate"]) if read else "rename", data, True)
            self.got["edits"][path] = {"read": read, "saved": digest(data)}

    def recover_if_superseded(self, site):
        node, deadline = self.node(site), now() + 15
        while now() < deadline:
            if any(alarm["kind"] == "superseded" for alarm in (self.fleet.ask(node, "status", limit=10) or {}).get("alarms", [])):
                self.give(node, "recover", "--yes")
                self.trouble.whole(site)
                break
            time.sleep(0.5)
        return node

    def busy_backup(self, site):
        self.old_site(site, "busy-backup")

    def cut_off_backup(self, site):
        self.lab("cut", site)
        self.old_site(site, "busy-backup")
        self.lab("heal")
        self.recover_if_superseded(site)

    def rekey(self, node, sponsor):
        token = self.give(sponsor, "invite", "--site", site_of(node)).strip()
        self.trouble.give_on_machine(node, "rekey", "--token", token)

    def revoke(self, site):
        """Until it has new keys the site is the thief: nothing may cross. What it has saved meanwhile must arrive afterwards."""
        here = self.node(self.primary)
        self.give(here, "site", "revoke", site, "--yes")
        self.give(here, "wait", "--site", next(other for other in SITES if other not in (site, self.primary)), "--timeout", "60")
        self.expect_no_trade(here, self.node(site))
        self.lab("stop", site)
        for node in nodes_of(site):
            self.rekey(node, here)
        self.lab("start", site)

    def new_authority(self, site):
        first, *rest = nodes_of(site)
        self.lab("stop", site)
        self.trouble.give_on_machine(first, "rekey", "--new-authority", "--yes")
        with ThreadPoolExecutor() as pool:  # a start returns only once the site has a majority
            pool.submit(self.lab, "start", first)
            deadline = now() + 60
            while self.fleet.on(first, "node", "list", limit=10).returncode and now() < deadline:
                time.sleep(0.5)
            for node in rest:
                self.rekey(node, first)
            for node in rest:
                pool.submit(self.lab, "start", node)
        for other in [other for other in SITES if other != site]:
            self.expect_no_trade(first, self.node(other))
            self.lab("stop", other)
            for node in nodes_of(other):
                self.rekey(node, first)
            self.lab("start", other)

    def expect_no_trade(self, one, other):
        notes = {one: self.note(other), other: self.note(one)}
        time.sleep(8)
        self.got["flaws"] += [f"{path} reached {node} in spite of void keys" for node, path in notes.items() if self.hash_at(node, path)]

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

    def save(self, node, path, data):
        put(self.fleet.mount(node) / path, data)
        self.got["changes"][path] = digest(data)

    def spread(self):
        time.sleep(3)
        self.got["flaws"] += ["the fleet did not settle"] * (not self.lab("settle", "--timeout", 100))

    def shell(self, node, script, user=0, group=None):
        """A program that has read nothing, and that no node knows."""
        return subprocess.run(["sh", "-ec", script], cwd=self.fleet.mount(node), user=user, group=group, capture_output=True).returncode == 0

    def old_versions(self, node, path):
        """The hashes of all that the history can give."""
        full = self.fleet.mount(node) / path
        versions = (self.fleet.ask(node, "history", full) or {}).get("versions", [])
        return {digest(self.fleet.on(node, "history", full, "--cat", version["id"], limit=60).stdout) for version in versions}

    def hubs_fail(self, site):
        """The offices go one after another, each in its own way. After each the vessels must still share their work, both ways."""
        ends, gone = [self.node(vessel) for vessel in VESSELS], []
        for office in self.dice.sample([other for other in SITES if other not in VESSELS], 3):
            gone.append((self.dice.choice(["kill", "pause", "cut"]), office))
            self.lab(*gone[-1])
            for reader, path in zip(ends[::-1], [self.note(end) for end in ends]):
                self.await_file(reader, path, 90)
        for how, office in gone:
            self.lab({"kill": "start", "pause": "resume", "cut": "heal"}[how], office)

    def zip_edit(self, site):
        """Of 1 MB. Two sites edit it in turn, and each time a third is killed while the edit may be on its way."""
        for editor in [site, *self.dice.sample(list(SITES), 2)]:
            self.hash_at(node := self.node(editor), "model.zip")  # or a node that edits twice would be a stale editor
            self.save(node, "model.zip", pack("model.zip", fresh(), 120000))
            time.sleep(self.dice.uniform(0, 5))
            victim = self.dice.choice([other for other in SITES if other != editor])
            self.lab("kill", victim)
            self.lab("start", victim)
            self.spread()

    def unread(self, site):
        """Another site's versions are replaced and deleted. Those that nobody had read must be listed, also after a power cut, and come back."""
        author, node = self.node(self.dice.choice([other for other in SITES if other != site])), self.node(site)
        scripts = {"written-over": "echo new >{}", "deleted": "rm {}", "moved-over": "echo new >spare; mv spare {}", "read-first": "read line <{0}; echo new >{0}"}
        for name in scripts:
            self.save(author, name, f"{name} {fresh()}\n".encode())
        self.spread()
        for name, script in scripts.items():
            self.got["flaws"] += [f"{name} was refused"] * (not self.shell(node, script.format(name)))
        self.got["changes"]["read-first"] = digest(b"new\n")
        self.lab("power-loss", site)
        self.lab("start", site)
        for node in nodes_of(site):
            listed = {row["path"]: row["version"]["id"] for row in (self.fleet.ask(node, "unread") or {}).get("versions", []) if row["path"] in scripts}
            self.got["flaws"] += [f"{node} lists {sorted(listed)} as unread"] * (set(listed) != set(scripts) - {"read-first"})
        for name, version in listed.items():
            self.give(node, "restore", str(self.fleet.mount(node) / name), "--version", version)

    def protected_history(self, site):
        """Alone, with 150 MiB left on each disk, one user writes over another's file and deletes a second. They then turn over 300 MiB, and fill the disk."""
        self.lab("cut", site)
        node, mount = self.node(site), self.fleet.mount(self.node(site))
        (mount / "common").mkdir()
        (mount / "common").chmod(0o777)
        self.got["flaws"] += ["a save was refused"] * (not self.shell(node, "umask 0; for f in a b; do head -c 2M /dev/urandom >common/$f; done", OWNER))
        saved = {path: self.hash_at(node, path) for path in ("common/a", "common/b")}
        time.sleep(4)
        self.got["flaws"] += ["the harm was refused"] * (not self.shell(node, "echo locked >common/a; rm common/b", SNOOP))
        with self.crowded(site):
            self.shell(node, "for n in $(seq 10); do head -c 30M /dev/urandom >common/scan || true; sleep 2.2; done; head -c 200M /dev/urandom >common/more", SNOOP)
            self.got["flaws"] += [f"the history has lost {path}" for path in saved if saved[path] not in self.old_versions(node, path)]
            shutil.rmtree(mount / "common")

    def missing_version(self, site):
        """Word of a save leaves a site, which is then restored from a backup. The bytes turn up later, in a bundle or with its newer disk."""
        node, others, disk = self.node(site), [self.node(other) for other in SITES if other != site], str(self.fleet.folder / "bundle")
        first, second, way = self.dice.randbytes(1000), self.dice.randbytes(2 << 20), self.dice.choice(["bundle", "disk"])

        def is_recorded():
            return any(conflict["kind"] == "lost-save" and conflict["path"] == "survey" for conflict in self.fleet.ask(others[0], "conflicts") or [])

        self.save(node, "survey", first)
        self.spread()
        self.lab("snapshot", site, "before")
        self.lab("reshape", site, "--rate-mbit", 0.25, "--round-trip-ms", LINKS[site][1])
        self.save(node, "survey", second)
        heard = comes_true(lambda: (self.fleet.ask(self.node(self.primary), "status") or {}).get("incoming_files"), 60)
        self.lab("cut", site)
        if way == "bundle":
            self.give(node, "bundle", "export", disk)
        self.lab("snapshot", site, "after")
        self.lab("roll-back", site, "before")
        self.lab("reshape", site, "--rate-mbit", LINKS[site][0], "--round-trip-ms", LINKS[site][1])
        self.lab("heal")
        self.lab("start", site)
        self.got["flaws"] += [f"the missing version has no record (heard of: {heard})"] * (not comes_true(is_recorded, 120))
        for other in others:
            self.give(other, "wait", "--allow-missing", "--timeout", "80")
            plain = self.fleet.on(other, "wait", "--timeout", "80", limit=90)
            is_refused = plain.returncode == 1 and b"is missing: survey" in plain.stderr
            self.got["flaws"] += [f"a wait at {other} does not fail for the missing version"] * (not is_refused)
            self.got["flaws"] += [f"{other} does not show the version before"] * (self.hash_at(other, "survey") != digest(first))
        if way == "bundle":
            self.give(self.dice.choice(others), "bundle", "apply", disk)
        else:
            self.lab("roll-back", site, "after")
            self.lab("start", site)
        self.got["flaws"] += [f"the bytes came by {way}, and the record stays"] * (not comes_true(lambda: not is_recorded(), 120))

    def retire_absent(self, site):
        """A site saves over a version that has not left it, and goes. A refusal is right only while it is away, and that version must outlast it.
        It is one user's and another replaces it, since a disk that has been full lately gives up root's own."""
        here, node = self.node(self.primary), self.node(site)
        self.lab("cut", site)
        self.shell(node, "umask 0; : >log-book")
        self.shell(node, "head -c 300000 /dev/urandom >log-book", OWNER)
        old = self.hash_at(node, "log-book")
        time.sleep(4)
        self.shell(node, "echo newer >log-book", SNOOP)
        self.got["changes"]["log-book"] = digest(b"newer\n")
        self.lab("heal")
        self.give(here, "wait", "--site", site, "--timeout", "80")
        self.lab("cut", site)
        if self.fleet.on(here, "site", "retire", site, "--yes", limit=90).returncode:
            self.lab("heal")
            self.give(here, "wait", "--site", site, "--timeout", "80")
            self.give(here, "site", "retire", site, "--yes")
        self.lab("kill", site)
        self.got["flaws"] += ["an old version went with the retired site"] * (old not in self.old_versions(here, "log-book"))

    def back_in_time(self, site):
        """Another site wrecks all writers' documents. After a power cut here the log must tell of it, and the restore must leave the tree as it was."""
        vandal, node = self.node(self.dice.choice([other for other in SITES if other != site])), self.node(site)
        mount, folder, then = self.fleet.mount(vandal), str(self.fleet.mount(node) / "own"), time.strftime("%F %T UTC", time.gmtime())
        harms = ["echo locked >{0}", "rm {0}", "echo locked >{0}; mv {0} {0}.locked", "echo locked >{0}.new; mv {0}.new {0}", "rm -r $(dirname {0})"]
        paths = sorted(str(path.relative_to(mount)) for path in mount.glob("own/*/*/doc"))
        time.sleep(2)
        for path in paths:
            self.got["flaws"] += [f"the harm to {path} was refused"] * (not self.shell(vandal, f"cat {path}; " + self.dice.choice(harms).format(path)))
        self.spread()
        self.lab("power-loss", site)
        self.lab("start", site)
        log = self.give(node, "log", folder, "--since", then)
        self.got["flaws"] += [f"the log does not tell of {path}" for path in paths if os.path.dirname(path) not in log] + ["nothing was harmed"] * (not paths)
        self.give(node, "restore", folder, "--at", then, "--yes")

    def rebuild_from_backup(self, site):
        """The backup must give every file, an unsent one too. The site then loses every disk, at once or after it has sent a later save."""
        (first, *rest), place, out = nodes_of(site), str(self.fleet.folder / "backup"), self.fleet.folder / "restored"

        def hashes(top):
            return {(str(path.relative_to(top)), digest(get(path))) for path in top.rglob("*") if path.is_file()}

        self.lab("cut", site)
        self.note(self.node(site))
        for command in (["create", place], ["verify", place], ["restore", place, "--to", str(out)]):
            self.give(first, "backup", *command)
        self.got["flaws"] += [f"the backup differs in {path}" for path, _ in hashes(out) ^ hashes(self.fleet.mount(first))]
        if self.dice.random() < 0.5:
            self.lab("heal")
            self.note(self.node(site))
            self.spread()
        self.lab("wipe", site)
        self.trouble.give_on_machine(first, "backup", "rebuild", place, "--yes")
        self.lab("start", first)
        self.note(first)
        self.lab("heal")
        for node in rest:
            self.trouble.join(node, first)

    def can_save(self, node):
        with suppress(OSError):
            put(self.fleet.mount(node) / "after-retiring", b"must be refused")
            return True
        return False
