"""Finales for what engineers are promised: notices, the past, a way back from ransomware or a thief, and no junk. Each meets a fault half-way."""
import subprocess
import sys
import time
from contextlib import contextmanager
from itertools import product

from clients import GROUP, OWNER, SNOOP, get
from content import fresh
from finales import Finales, comes_true, digest
from fleet import LINKS, NODES, SITES, nodes_of, site_of
from judge import GONE

KINDS = ["notice", "ransomware", "swap-files", "appends-in-turn", "same-folder", "revision", "stolen-server", "stolen-and-retired"]
# A program that opens a drawing for editing, says how that went, and keeps it open until its input ends.
EDITOR = """
import errno, os, sys
try:
    os.open(sys.argv[1], os.O_RDWR)
    print("open", flush=True)
except OSError as failure:
    print(errno.errorcode[failure.errno], flush=True)
sys.stdin.read()
"""


class Engineers(Finales):
    LAST = Finales.LAST + KINDS

    def demand(self, held, flaw):
        self.got["flaws"] += [flaw] * (not held)

    def elsewhere(self, site):
        return self.node(self.dice.choice([other for other in SITES if other != site]))

    def do(self, node, script, user=0):
        self.demand(self.shell(node, script, user, GROUP if user else None), f"{node} refused `{script}`")

    def crash(self, site):
        self.lab(self.dice.choice(["kill", "power-loss"]), site)
        self.lab("start", site)

    @contextmanager
    def editing(self, node, path):
        with subprocess.Popen([sys.executable, "-c", EDITOR, self.fleet.mount(node) / path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as editor:
            yield editor.stdout.readline().strip()

    def notice(self, site):
        """A guarded drawing is open. Every other site's nodes must be told, also after a crash, and still save. It must lapse when the editor's site goes."""
        holder, rival, path = self.node(site), self.elsewhere(site), "guarded/deck.dwg"

        def check(is_in_use, when):
            for node in [node for node in NODES if site_of(node) != site]:
                def agrees(node=node):
                    status = self.fleet.ask(node, "status", self.fleet.mount(node) / path, limit=20)
                    return status and [notice["site"] for notice in status.get("open_elsewhere", [])] == [site] * is_in_use

                self.demand(comes_true(agrees, 45), f"{when}, {node} has the wrong notices")
                with self.editing(node, path) as outcome:
                    self.demand(outcome == ("ETXTBSY" if is_in_use else "open"), f"{when}, an open at {node} gave {outcome}")

        self.do(holder, "mkdir guarded")
        self.got["changes"]["guarded"] = None
        self.save(holder, path, b"first")
        self.give(holder, "guard", str(self.fleet.mount(holder) / "guarded"))
        self.spread()
        with self.editing(holder, path) as outcome:
            self.demand(outcome == "open", f"the first open gave {outcome}")
            check(True, "while it is open")
            self.crash(site_of(rival))
            check(True, f"after a crash of {site_of(rival)}")
            self.hash_at(rival, path)
            self.save(rival, path, b"saved under a notice")
            self.lab(how := self.dice.choice(["cut", "kill"]), site)
            check(False, f"after a {how} of {site}")
        if how == "kill":
            self.lab("start", site)

    def ransomware(self, site):
        """One user wrecks another's 600 drawings, and a colleague saves afterwards. After a crash every site must have the alarm and show the past exactly.
        A restore of that user's changes must keep the colleague's, and end the alarm."""
        node, vandal = self.node(site), self.elsewhere(site)
        drawings = {f"plans/{n}.dwg": digest(f"drawing {n}\n".encode()) for n in range(600)}

        def check_alarms(is_raised):
            for there in [self.node(other) for other in SITES]:
                def agrees(there=there):
                    status = self.fleet.ask(there, "status", limit=20)
                    return status and any(alarm["kind"] == "destruction" and "plans" in str(alarm) for alarm in status["alarms"]) == is_raised

                self.demand(comes_true(agrees, 90), f"{there} {'lacks' if is_raised else 'still has'} the alarm")

        self.do(node, "mkdir -m 777 plans")
        self.do(node, "umask 0; for n in $(seq 0 599); do echo drawing $n >plans/$n.dwg; done", OWNER)
        self.got["changes"] |= {"plans": None} | drawings
        self.spread()
        then = time.gmtime()
        time.sleep(2)
        self.do(vandal, "cd plans; for f in *.dwg; do read line <$f; echo locked >$f; done; for f in *[0-2].dwg; do mv $f $f.locked; done; rm *3.dwg", SNOOP)
        self.spread()
        self.save(self.elsewhere(site_of(vandal)), "plans/minutes", f"{fresh()}\n".encode())
        self.spread()
        self.crash(site)
        check_alarms(True)
        for there in [self.node(other) for other in SITES]:
            past = time.strftime(".hawser/past/%F_%H.%M.%SZ", then)
            shown = {f"plans/{path.name}": self.hash_at(there, path) for path in (self.fleet.mount(there) / past / "plans").iterdir()}
            self.demand(shown == drawings, f"the past at {there} differs in {sorted(shown.items() ^ drawings.items(), key=str)[:3]}")
        self.give(node, "restore", str(self.fleet.mount(node) / "plans"), "--at", time.strftime("%F %T UTC", then), "--by", str(SNOOP), "--yes")
        self.spread()
        check_alarms(False)

    def swap_files(self, site):
        """Two sites have one text open in an editor while they are apart. Once both have quit, nothing of that may be left."""
        ends, marks = [self.node(site), self.elsewhere(site)], ".notes.swp '.#notes' '~$notes.docx'"
        self.lab("cut", site)
        for node in ends:
            self.do(node, f"for mark in {marks}; do echo {node} >$mark; done")
        self.lab("heal")
        self.spread()
        self.crash(site)
        for node in ends:
            self.do(node, f"rm -f {marks}")

    def appends_in_turn(self, site):
        """Two sites add lines to one file, across a cut and after it. They must all be in it or in one copy, in their order."""
        ends = [self.node(site), self.elsewhere(site)]
        self.do(ends[0], "mkdir turns; echo heading >turns/log.csv")
        self.spread()
        for turn in range(20):
            if turn in (3, 7):
                self.lab(*(["cut", site] if turn == 3 else ["heal"]))
            for node in ends:
                self.do(node, f"echo {node} {turn:02} >>turns/log.csv")
            time.sleep(1)
        self.spread()
        files = [get(path).decode().splitlines() for path in (self.fleet.mount(ends[0]) / "turns").iterdir()]
        self.demand(len(files) <= 2, f"there are {len(files) - 1} copies")
        wrong = {line for lines in files for line in lines} ^ {"heading", *(f"{node} {turn:02}" for node in ends for turn in range(20))}
        self.demand(not wrong, f"these lines are lost, or were never written: {sorted(wrong)[:3]}")
        for own in [[line for line in lines if line.startswith(node)] for lines in files for node in ends]:
            self.demand(own == sorted(set(own)), f"lines are repeated or out of order: {own}")
        self.do(ends[0], "cat turns/*; rm -r turns")

    def same_folder(self, site):
        """Two members of a group each make two folders while apart. Those that are the group's must become one, and the private ones stay private."""
        ends = {OWNER: self.node(site), SNOOP: self.elsewhere(site)}
        self.do(ends[OWNER], f"mkdir team; chgrp {GROUP} team; chmod 2775 team")
        self.spread()
        self.lab("cut", site)
        for user, node in ends.items():
            self.do(node, f"cd team; umask 2; mkdir survey; mkdir -m 700 bid; echo {user} >survey/{user}; echo {user} >bid/{user}", user)
            self.got["changes"] |= {"team": None, "team/survey": None, f"team/survey/{user}": digest(b"%d\n" % user)}
        self.crash(site)
        self.lab("heal")
        self.spread()
        for node, user in product(NODES, ends):
            self.do(node, f'[ "$(cat team/bid*/*)" = {user} ] && [ -w team/survey ]', user)
        self.do(ends[OWNER], "cat team/bid*/*; rm -r team/bid*")

    def revision(self, site):
        """A revision is saved, and the old one deleted. A site that hears of both long before the bytes come must have one of them throughout."""
        node, author, old, new = self.node(site), self.elsewhere(site), "hull_v1.dwg", "hull_v2.dwg"
        self.save(author, old, self.dice.randbytes(1000))
        self.spread()
        self.lab("reshape", site, "--rate-mbit", 0.25, "--round-trip-ms", LINKS[site][1])
        self.save(author, new, self.dice.randbytes(4 << 20))
        self.do(author, f"rm {old}; sleep 4; mkdir revised")
        versions, gaps = {self.got["changes"][old], self.got["changes"][new]}, []
        self.got["changes"] |= {old: GONE, "revised": None}

        def shows(name):
            if (self.hash_at(node, old) or self.hash_at(node, new)) not in versions:
                gaps.append(name)
            return (self.fleet.mount(node) / name).exists()

        self.demand(comes_true(lambda: shows("revised"), 90), "the log did not pass the bytes")
        self.lab("cut", site)
        self.crash(site)
        self.demand(not shows(new), "the bytes came too soon to show anything")
        self.lab("reshape", site, "--rate-mbit", LINKS[site][0], "--round-trip-ms", LINKS[site][1])
        self.lab("heal")
        self.demand(comes_true(lambda: shows(new), 120), "the revision did not come")
        self.demand(not gaps, f"{node} had neither revision, {len(gaps)} times")

    def theft(self, site, *ban):
        """The primary bans a site, whose thief then trades with one that has not heard. That may take nothing from the tree, and the relay's own save must arrive."""
        here, thief = self.node(self.primary), self.node(site)
        relay = self.node(next(other for other in SITES if other not in (site, self.primary)))
        top = f"yard{fresh()}"
        paths = [f"{top}/{name}" for name in ("saved-over", "replaced", "deleted", "moved", "closed", "opened", "folder/deleted")]
        self.do(here, f"mkdir -p {top}/folder")
        self.spread()
        self.got["changes"] |= {top: None, f"{top}/folder": None}
        for path in paths:
            self.save(self.dice.choice(NODES), path, path.encode())
        self.spread()
        self.do(here, f"chmod 600 {top}/opened")
        self.spread()
        self.lab("cut", self.primary)
        self.give(here, "site", *ban, site, "--yes")
        self.do(thief, f"cd {top}; read line <saved-over || true; echo thief >saved-over; echo thief >new; mv new replaced; rm -r deleted folder; mv moved away; chmod 0 closed; chmod 666 opened")
        time.sleep(4)
        self.await_file(relay, self.note(thief), 60)
        self.demand(comes_true(lambda: self.shell(relay, f"cd {top}; grep thief saved-over; grep thief replaced; [ ! -e folder -a -e away ]"), 60), "the harm did not reach the relay")
        self.lab("kill", site)
        honest = self.note(relay)
        self.crash(self.dice.choice([self.primary, site_of(relay)]))
        self.lab("heal")
        for node, other in [(here, relay), (relay, here)]:
            self.give(node, "wait", "--site", site_of(other), "--timeout", "80")
        for node in (here, relay):
            for path in [*paths, honest]:
                self.look(node, path)
            self.do(node, f"[ $(stat -c %a {top}/opened) = 600 ]")
        self.got["edits"] |= {path: {"read": None, "saved": digest(b"thief\n")} for path in paths[:2]}

    def stolen_server(self, site):
        self.theft(site, "revoke")
        for node in nodes_of(site):
            self.rekey(node, self.node(self.primary))
        self.lab("start", site)

    def stolen_and_retired(self, site):
        self.theft(site, "retire", "--lose-history")
