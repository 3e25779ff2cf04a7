"""Judges a record against docs/promises.md. It looks at nothing else, and accuses only if no reading of the record is innocent.

A call that failed or never returned may have taken effect, in part too if it was several system calls.
"""
import math
import os
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate

from content import BLOCK, MISSING, block
from fleet import SITES, VESSELS, site_of

JUDGED = range(1, 41)
LAG = 0.3        # by which a site's nodes may differ
VACANCY = 1.8    # a save that leaves its name vacant for about 2 s may show elsewhere in steps
GIVEN_UP = 9     # a node that its site has not heard for about 10 s has lost its locks
PATIENCE = 20    # a call has waited if it took so long with nothing in its way
# What a save may show, besides a whole version, while it is under way or after it was cut short.
STEPS = {"in-place": {"part"}, "mmap": {"part"}, "truncate": {"part", "empty"}, "rename": set(), "backup": {"missing"},
         "recreate": {"part", "empty", "missing"}, "stale-truncate": {"part", "empty"}, "stale-rename": set(), "old-handle": {"part"},
         "stale-slow": {"missing"}, "stale-recreate": {"part", "empty", "missing"}, "stale-exchange": set(), "duplicate": {"part", "empty"},
         "stale-slow-recreate": {"part", "empty", "missing"}, "stale-previous": {"missing"}, "stale-attic": {"missing"}, "stale-folder": set(),
         "stale-in-folder": {"part", "empty"}, "samba": {"part", "empty"}, "stale-samba": {"part", "empty"}, "zip": set()}
PLAIN = {"enter", "save", "read", "load", "list", "read-log", "append", "name", "tree", "unlink", "occupy"}
COMMANDS = {"verify": 30, "node": 38, "invite": 38, "join": 38, "site": 38, "wait": 33, "resolve": 31, "recover": 28, "bundle": 36, "import": 36,
            "rekey": 37, "restore": 32, "log": 32, "backup": 28, "link": 18, "guard": 6, "quota": 6}
FINALES = {"primary-away": 33, "resolve": 31, "bundle": 36, "import": 36, "old-site": 28, "busy-backup": 28, "lost-majority": 28, "lost-site": 28, "retire": 38,
           "small-edit": 40, "used-token": 37, "free-space": 34, "two-cuts": 18, "cut-off-backup": 28, "revoke": 37, "new-authority": 37,
           "hubs-fail": 33, "zip-edit": 18, "unread": 4, "protected-history": 32, "missing-version": 1, "retire-absent": 38,
           "back-in-time": 32, "rebuild-from-backup": 28, "notice": 6, "ransomware": 32, "swap-files": 31, "appends-in-turn": 31,
           "same-folder": 31, "revision": 10, "stolen-server": 37, "stolen-and-retired": 37}
RESTORES = ("old-site", "busy-backup", "cut-off-backup")
RETIREMENTS = ("retire", "retire-absent", "stolen-and-retired")
GONE = "gone"
RACES = {"ENOENT", "EINVAL", "ENOTEMPTY", "ESTALE"}  # in the tree that everybody changes


class Highest:
    """The highest of the values that were known before a time."""

    def __init__(self, pairs):
        pairs = sorted(pairs)
        self.times, self.values = [time for time, _ in pairs], [0, *accumulate((value for _, value in pairs), max)]

    def before(self, time):
        return self.values[bisect_left(self.times, time)]


def grouped(calls, key):
    groups = defaultdict(list)
    for call in calls:
        groups[key(call)].append(call)
    return groups


def came_apart(save):
    """Whether its steps may show anywhere. A file that was opened in place keeps its last saved content if the disk is full."""
    if "missing" in STEPS[save.style]:
        return not save.ok or save.t1 - save.t0 > VACANCY
    return not save.ok and save.error != "ENOSPC"


def is_torn(read, saves):
    """Whether it caught a program on its own node in the middle of a block, storing into a mapping. It would on a local disk too."""
    storing = [n for n, save in enumerate(saves) if save.style == "mmap" and save.node == read.node and save.t0 < read.t1 and save.t1 > read.t0]
    if not storing or not read.seen.get("blocks"):
        return False
    versions, count = [save.version for save in saves[max(storing[0] - 1, 0):storing[-1] + 1]], read.seen["size"] // BLOCK
    return all(len(piece) == BLOCK and all(ord(byte) in choices for byte, *choices in zip(piece, *(block(read.doc, v, index, count) for v in versions)))
               for index, piece in read.seen["blocks"])


def is_copy(path):
    return "(conflict from " in os.path.basename(path)


def plain_name(path):
    return re.sub(r" \(conflict from [^)]*\)", "", os.path.basename(path))


def is_unfinished(call, path, entry):
    """Whether a file is a copy with just what that call had written. A clean stop must keep that, and may not give it the name."""
    if not is_copy(path) or f"{os.path.dirname(path)}/{plain_name(path)}" != call.doc:
        return False
    if call.op == "count":
        return str(call.found).isdigit() and entry.get("lines") == ["%12d" % (int(call.found) + 1)]
    return call.version in entry.get("seen", MISSING)["versions"]


def take_versions(hashes, path):
    """Removes a file and its conflict copies from a tree of hashes, and returns theirs."""
    return {hashes.pop(name) for name in list(hashes) if name == path or name.startswith(path + " (conflict")}


class Judge:
    def __init__(self, calls):
        self.calls, self.of = calls, grouped(calls, lambda call: call.op)
        self.broken, self.tried = defaultdict(list), Counter()
        self.surveys = [survey for survey in self.of["survey"] if survey.ok]
        self.successions = [chore for chore in self.of["chore"] if chore.heir]
        self.forgettings = [fault for fault in self.of["fault"] if fault.kind in ("wipe", "roll-back", "old-voter", "replace-node")]
        self.takeover = min((chore.t0 for chore in self.successions if chore.kind == "takeover"), default=math.inf)

    def expect(self, promise, held, what, call=None):
        self.tried[promise] += 1
        if not held:
            where = f" [{call.client} #{call.number} at {call.t0 - self.calls[0].t0:.2f} s]" if call else ""
            self.broken[promise].append(what + where)

    def ends_at(self, node):
        """Work is looked for at its own site. That all sites end alike is P18."""
        return [survey for survey in self.surveys if site_of(survey.node) == site_of(node)]

    def faults(self, effect, node, start, end):
        return [fault for fault in self.of["fault"] if node in (fault.get(effect) or []) and fault.t0 < end and fault.t1 > start]

    def primary_during(self, start, end):
        """None while it may be changing, and after a takeover."""
        primary = site_of(self.of["begin"][0].nodes[0])
        for chore in self.successions:
            if chore.t0 < end:
                primary = chore.heir if chore.done and chore.t1 < start and self.takeover > end else None
        return primary

    def documents(self):
        """Those with one writer, whose versions rise."""
        about = grouped(self.calls, lambda call: call.doc)
        for doc in [doc for doc in about if doc and doc.startswith("own/")]:
            self.document(doc, grouped(about[doc], lambda call: call.op))

    def document(self, doc, of):
        saves, reads = of["save"], [read for read in of["read"] if read.ok]
        writer, style = saves[0].node, saves[0].style
        begun = Highest((save.t0, save.version) for save in saves)
        confirmed = Highest((save.t1, save.version) for save in saves if save.ok)
        sound, written = {save.version for save in saves if save.ok}, {save.version for save in saves}
        mended = {save.version: min((later.t1 for later in saves if later.ok and later.t0 >= save.t0), default=math.inf) for save in saves}
        apart = [save for save in saves if came_apart(save)]

        def version_in(seen, start, end, local):
            """The version that what was seen stands for, or None if no save explains it."""
            if not set(seen["docs"]) <= {doc} or not all(v in written and v <= begun.before(end) for v in seen["versions"]):
                return None
            if seen["shape"] == "whole":
                return seen["versions"][0]
            causes = [save.version for save in apart if save.t0 < end and (save.version in seen["versions"] or not seen["versions"])]
            busy = [save.version for save in saves if local and save.t0 < end and mended[save.version] > start]
            if seen["shape"] in STEPS[style] and causes + busy:
                return min(seen["versions"], default=max(causes + busy))

        def fixed(seen, node):
            """A version that is known to have been saved: the writer's node also shows what is only staged."""
            return seen and seen["shape"] == "whole" and (node != writer or seen["versions"][0] in sound) and seen["versions"][0]

        shown = {node: Highest((read.t1 + LAG * (read.node != node), read.seen["versions"][0]) for read in reads
                               if site_of(read.node) == site_of(node) and read.node != writer and read.seen["shape"] == "whole")
                 for node in {read.node for read in reads}}
        statuses = [status for status in of["status"] if status.ok and status.answer and fixed(status.before, status.node)]
        committed = [status for status in statuses if status.answer["state"] == "committed"]
        ashore = Highest((status.t1 + LAG, status.before["versions"][0]) for status in committed)
        waits = grouped((wait for wait in self.of["wait"] if wait.code == 0 and site_of(writer) in (wait.sites or SITES)), lambda wait: site_of(wait.node))
        waited = {site: Highest((wait.t1, confirmed.before(wait.t0)) for wait in waits[site]) for site in waits}

        for read in reads:
            site = site_of(read.node)
            local = site == site_of(writer)
            since = read.t0 if not read.opened or local and style in ("in-place", "mmap", "truncate", "duplicate", "samba") else read.opened
            seen = read.seen | {"shape": "part"} if is_torn(read, saves) else read.seen
            version, what = version_in(seen, since, read.t1, local), f"{read.how} of {doc} at {read.node} gave {read.seen}"
            self.expect(10, version, what, read)
            if read.before and not local:
                self.expect(11, read.before == read.seen, f"{what}, and through the same handle {read.before} before", read)
            if not version:
                continue
            forgetful = not read.opened and any(fault.t0 < since < fault.t1 + 10 and site_of(fault.down[0]) == site for fault in self.forgettings)
            floors = {27 if forgetful else 8: confirmed if local else None, 9: shown[read.node], 17: waited.get(site),
                      14: ashore if site == self.primary_during(since, read.t1) else None}
            for promise, floor in floors.items():
                if floor and floor.before(since):
                    self.expect(promise if read.seen["versions"] else 10, version >= floor.before(since), f"{what}, older than {floor.before(since)}", read)
                    if version < floor.before(since):
                        break  # one stale read is one finding

        def staged_until(save):
            """The writes of a refused `close` stay while its duplicate is open, which is until the next save."""
            if style == "duplicate" and save.error == "ENOSPC":
                return next((later.t0 for later in saves if later.t0 > save.t0), math.inf)
            return save.t1

        for status in statuses:
            being_written = site_of(status.node) == site_of(writer) and any(save.t0 < status.t1 and staged_until(save) > status.t0 for save in saves)
            if being_written and status.answer.get("unsaved"):
                continue  # the answer is about the next version, which a neighbour has staged
            if status.node != writer and status.before == status.after and status.t1 < self.takeover and not status.answer.get("incoming"):
                if any(other.node == status.node and other.t1 < status.t0 and other.before == other.after == status.before for other in committed):
                    self.expect(15, status.answer["state"] == "committed", f"{doc} at {status.node} is {status.answer} again", status)

        meanings = {}
        for history in [history for history in of["history"] if history.seen]:
            seen, listed = history.seen, history.listed
            emptied = seen["shape"] == "empty" and any(not save.ok and save.t0 < history.t1 for save in saves)  # P10 judges that
            honest = (emptied or version_in(seen, history.t1, history.t1, False)) and seen["size"] == listed["size"]
            self.expect(25, honest and meanings.setdefault(listed["id"], seen) == seen, f"version {listed} of {doc} is {seen}", history)

        for past in [past for past in of["past"] if past.ok]:
            self.expect(25, version_in(past.seen, past.then, max(past.then, saves[0].t1), False),
                        f"{doc} as it was {past.t0 - past.then:.2f} s earlier is {past.seen} at {past.node}", past)

        for survey in self.ends_at(writer):
            held = [entry.get("seen") for path, entry in survey.tree.items() if path.startswith(doc + " (conflict")]
            held.append(survey.tree.get(doc, {"seen": MISSING}).get("seen"))
            best = max((version_in(seen, math.inf, math.inf, False) or 0 for seen in held if seen), default=0)
            self.expect(1, best >= max(sound), f"{doc} ends at {survey.node} as {held}, but {max(sound)} was saved")

    def shared(self):
        """A version may go only by a save of somebody who had just read or saved it."""
        for doc, saves in grouped((save for save in self.of["save"] if save.doc.startswith("shared/")), lambda save: save.doc).items():
            loads = [load for load in self.of["load"] if load.ok and load.doc == doc]
            sightings = [load.seen for load in loads] + [entry.get("seen", MISSING) for survey in self.surveys for entry in survey.tree.values()]
            sighted = {version for seen in sightings if seen["docs"] == [doc] for version in seen["versions"]}
            replaced = {version for save in saves if save.ok or save.version in sighted for version in save.base or []}
            failed = {save.version for save in saves if not save.ok}
            asides = [aside for aside in self.of["set-aside"] if aside.ok and aside.doc == doc and aside.version in failed]
            replaced |= {version for aside in asides for version in aside.seen["versions"]}  # that was a rename, and no save followed
            deletes = [unlink for unlink in self.of["unlink"] if unlink.version in failed and unlink.error != "ENOENT"]
            for save in [save for save in reversed(saves) if save.ok and save.version not in replaced]:
                kept = {survey.node: any(entry.get("seen", MISSING)["shape"] == "whole" and entry["seen"]["versions"] == [save.version]
                                         for path, entry in survey.tree.items() if plain_name(path) == plain_name(doc)) for survey in self.ends_at(save.node)}
                if not any(kept.values()) and (delete := next((delete for delete in deletes if self.could_see(delete, save)), None)):
                    deletes.remove(delete)  # a save that got no further than its delete has deleted one version
                    continue
                for node in kept:
                    self.expect(4, kept[node], f"version {save.version} of {doc}, which no later editor had read, is gone at {node}", save)
            for load in loads:
                excused = any(came_apart(save) and save.t0 < load.t1 and load.seen["shape"] in STEPS[save.style]
                              and save.version in (load.seen["versions"] or [save.version]) for save in saves)
                self.expect(10, load.seen["docs"] == [doc] and load.seen["shape"] == "whole" or excused, f"{doc} at {load.node} gave {load.seen}", load)

    def names(self):
        for folder, changes in grouped(self.of["name"], lambda change: change.doc).items():
            things, node = grouped(changes, lambda change: change.thing), changes[0].node

            def misplaced(names, start, end):
                found = grouped(names, lambda name: name.split(".")[0])
                for thing, steps in things.items():
                    done = sum(step.ok and step.t1 < start for step in steps)
                    allowed = [None, *(step.to for step in steps if step.t0 < end)][done:]
                    if found[str(thing)] not in [[name] if name else [] for name in allowed]:
                        yield f"{found[str(thing)]} for one of {allowed}"

            for listing in [listing for listing in self.of["list"] if listing.ok and listing.doc == folder]:
                what = f"{folder} at {listing.node} lists "
                self.expect(19, len({name.split(".")[0] for name in listing.names}) == len(listing.names), what + str(listing.names), listing)
                if site_of(listing.node) == site_of(node):
                    wrong = list(misplaced(listing.names, listing.t0, listing.t1))
                    self.expect(8, not wrong, what + str(wrong), listing)
            for survey in self.ends_at(node):
                entries = {os.path.basename(path): entry for path, entry in survey.tree.items() if os.path.dirname(path) == folder}
                wrong = list(misplaced(entries, math.inf, math.inf))
                self.expect(2, not wrong, f"{folder} ends at {survey.node} with {wrong}")
                for name, entry in entries.items():
                    made = [change for change in changes if change.verb == "make" and name.startswith(f"{change.thing}.")]
                    if "seen" in entry and made and made[0].ok:
                        self.expect(1, (entry["seen"]["shape"], entry["seen"]["versions"]) == ("whole", [made[0].thing]), f"{folder}/{name} ends as {entry}")

    def could_see(self, delete, save):
        """Unless the delete had returned before the save began, or a cut lay between them all the while."""
        sites, end = {site_of(delete.node), site_of(save.node)}, delete.t1 if delete.ok else math.inf
        cut = any(fault.isolated in sites and fault.t0 < save.t0 and fault.t1 > end for fault in self.of["fault"])
        return end > save.t0 and not (cut and len(sites) == 2)

    def tree(self):
        things = grouped((call for call in self.of["tree"] if call.error not in RACES), lambda call: call.thing)
        for survey in self.surveys:
            places = grouped((path for path in survey.tree if path.startswith(("tree/", "Recovered/"))), plain_name)
            self.expect(19, not survey.twice and all(path.count("/") < 200 for path in survey.tree), f"{survey.node} has a cycle, or lists {survey.twice} twice")
            for thing, calls in things.items():
                verbs = grouped(calls, lambda call: call.verb)
                if verbs["mkdir"] and survey in self.ends_at(verbs["mkdir"][0].node):
                    least = verbs["mkdir"][0].ok and not verbs["rmdir"]
                    self.expect(19, least <= len(places[thing]) <= 1, f"the directory {thing} ends at {survey.node} as {places[thing]}")
                last = verbs["save"] and verbs["save"][-1]
                if last and last.ok and site_of(survey.node) == site_of(last.node) and not any(self.could_see(delete, last) for delete in verbs["delete"]):
                    held = [survey.tree[path].get("seen", MISSING) for path in places[thing]]
                    self.expect(5, any(seen["shape"] == "whole" and seen["docs"] == [thing] and seen["versions"][0] >= last.version for seen in held),
                                f"{thing} ends at {survey.node} as {held}, but {last.version} was saved", last)

    def logs(self):
        for log, appends in grouped(self.of["append"], lambda append: append.doc).items():
            def flaws(lines, start, end, local):
                begun, order = {append.line for append in appends if append.t0 < end}, grouped(lines, lambda line: line.split(" ")[0])
                lacking = {append.line for append in appends if append.ok and append.t1 < start and local} - set(lines)
                found = {"lacks": sorted(lacking), "has, unwritten,": [line[:40] for line in lines if line not in begun],
                         "repeats": [line for line, count in Counter(lines).items() if count > 1],
                         "reorders": [node for node, own in order.items() if own != sorted(own, key=lambda line: (len(line), line))]}
                return {flaw: examples[:3] for flaw, examples in found.items() if examples}

            for survey in self.ends_at(appends[0].node):
                wrong = flaws(survey.tree.get(log, {}).get("lines", []), math.inf, math.inf, True)
                self.expect(3, not wrong, f"{log} at {survey.node} in the end {wrong}")
            for read in [read for read in self.of["read-log"] + self.of["copy-log"] if read.ok and read.doc == log]:
                wrong = flaws(read.lines, read.t0, read.t1, site_of(read.node) == site_of(appends[0].node))
                if any(append.node == read.node and append.t0 < read.t1 and append.t1 > read.t0 for append in appends):
                    continue  # a staged line moves to the end at its save, perhaps between two of this read's calls
                self.expect(8 if list(wrong) == ["lacks"] else 10, not wrong, f"{read.how} of {log} at {read.node} {wrong}", read)

    def counters(self):
        for path, counts in grouped(self.of["count"], lambda count: count.doc).items():
            done = [count for count in counts if count.ok]
            reached = Highest((count.t1, int(count.found) + 1) for count in done if count.found.isdigit())
            times = Counter(count.found for count in done)
            for count in done:
                self.expect(13, count.found.isdigit() and times[count.found] == 1 and int(count.found) >= reached.before(count.t0),
                            f"{path}: {count.found!r} was raised {times[count.found]} times, after {reached.before(count.t0)} had been reached", count)
            for survey in self.ends_at(counts[0].node):
                end = "".join(survey.tree.get(path, {}).get("lines", [])).strip()
                self.expect(13, end.isdigit() and reached.before(math.inf) <= int(end) <= len(counts),
                            f"{path} ends as {end!r} at {survey.node}, after {reached.before(math.inf)}")

    def databases(self):
        for folder, inserts in grouped(self.of["insert"], lambda insert: insert.doc).items():
            for survey in self.ends_at(inserts[0].node):
                found = {path: db for path, db in survey.databases.items() if path.startswith(folder + "/")}
                lost = {insert.row for insert in inserts if insert.ok} - {row for db in found.values() if db["check"] == "ok" for row in db["rows"]}
                checks = {path: db["check"][:60] for path, db in found.items()}
                self.expect(7, not lost, f"{len(lost)} confirmed rows, from {min(lost, default=0)} on, are in no sound database at {survey.node}: {checks}")

    def tables(self):
        for doc, patches in grouped((patch for patch in self.of["patch"] if patch.ok), lambda patch: patch.doc).items():
            for survey in self.surveys:
                kept = {record for path, entry in survey.tree.items() if path.startswith("tables/") for record in entry.get("records", [])}
                lost = [patch for patch in patches if site_of(patch.node) == site_of(survey.node) and patch.record not in kept]
                self.expect(1, not lost, f"{len(lost)} confirmed records of {doc} are in no file at {survey.node}", lost and lost[0])

    def claims(self):
        for path, claims in grouped((claim for claim in self.of["claim"] if claim.ok), lambda claim: claim.doc).items():
            self.expect(35, len(claims) == 1, f"{[claim.node for claim in claims]} each made {path} with O_EXCL, and saved it", claims[0])
            for survey in self.ends_at(claims[0].node) * (len(claims) == 1):
                end = next((entry for name, entry in survey.tree.items() if name.lower() == path), {}).get("seen", MISSING)
                self.expect(35, end["versions"] == [claims[0].version], f"{path} ends at {survey.node} as {end}", claims[0])
        for name, marks in grouped((mark for mark in self.of["mark"] if mark.ok), lambda mark: mark.doc).items():
            self.expect(35, len(marks) == 1, f"{[mark.node for mark in marks]} each made {name} with XATTR_CREATE", marks[0])

    def shifts(self):
        left = {shift.doc: shift.t1 for shift in self.of["shift"] if shift.ok}
        for chase in [chase for chase in self.of["chase"] if chase.found and chase.doc in left]:
            late = chase.found - left[chase.doc]
            self.expect(8, late < 0, f"{chase.node} found {chase.doc} {late:.3f} s after it had been renamed", chase)

    def spellings(self):
        """Where case is ignored. Only claims are made with capitals, which other calls use just to find a name."""
        for survey in self.surveys * ("respell" in (self.of["begin"][0].kinds or [])):
            twice = [path for path, count in Counter(path.lower() for path in survey.tree).items() if count > 1]
            changed = [path for path in survey.tree if not path.startswith(("claims/", "Recovered", "Quarantine")) and path != path.lower()]
            self.expect(39, not twice and not changed, f"{survey.node} has two spellings of {twice[:3]}, or has respelt {changed[:3]}")

    def administration(self):
        for restore in [restore for restore in self.of["restore"] if restore.ok and restore.seen]:
            self.expect(32, (restore.seen["shape"], restore.seen["versions"]) == ("whole", [restore.version]),
                        f"a restore of version {restore.version} of {restore.doc} succeeded, and gave {restore.seen}", restore)
        for command in self.of["command"]:
            self.expect(COMMANDS[command.args[0]], command.code == 0, f"{' '.join(command.args)} at {command.at}: {command.said}", command)

    def archives(self):
        """Only where no disk has filled and the retention stands. A version that another site has listed is no draft."""
        for archive in self.of["archive"]:
            saves = [save for save in self.of["save"] if save.doc == archive.doc]
            listed = {version["id"]: version for version in archive.versions or []}
            for version in listed.values():
                seen = version.get("seen")
                self.expect(32, seen, f"{archive.node} cannot read version {version} of {archive.doc}", archive)
                if seen and all(save.ok for save in saves):
                    honest = seen["shape"] == "whole" and seen["docs"] == [archive.doc] and seen["versions"][0] in {save.version for save in saves}
                    self.expect(25, honest, f"version {version['id']} of {archive.doc} is {seen}", archive)
            if "missing" not in STEPS[archive.style]:  # a save that comes apart takes the history to the backup's name
                known = {history.listed["id"] for history in self.of["history"]
                         if history.doc == archive.doc and history.listed and site_of(history.node) != site_of(archive.node)}
                first = any(version.get("seen", MISSING)["versions"] == [saves[0].version] or "seen" not in version for version in listed.values())
                self.expect(32, first and known <= set(listed), f"the history of {archive.doc} lacks {known - set(listed) or 'its first version'}", archive)

    def finales(self):
        """Each begins with a settled fleet, and must change nothing but what it says."""
        def hashes(survey):
            return {path: entry.get("hash") for path, entry in survey.tree.items()}

        before = self.surveys[0] if self.surveys else None
        ends = [finale.t0 for finale in self.of["finale"][1:]] + [math.inf]
        for finale, settle, end in zip(self.of["finale"], self.of["resettle"], ends) if before else []:
            promise = 29 if finale.primary == finale.site and finale.kind in RESTORES else FINALES[finale.kind]
            what, after = f"after {finale.kind} at {finale.site}", [survey for survey in self.of["resurvey"] if finale.t0 < survey.t0 < end]
            self.expect(promise, finale.ok and not settle.failures and after and all(survey.ok for survey in after),
                        f"{what}: {finale.error or settle.failures or 'a tree could not be read'}", finale)
            self.expect(37 if finale.kind == "retire" else promise, not finale.flaws, f"during {finale.kind}: {finale.flaws}", finale)
            for shown in finale.shown or []:
                self.expect(promise, shown["hash"] == finale.changes[shown["path"]], f"during {finale.kind}, {shown}", finale)
            wanted = {path: hash for path, hash in (hashes(before) | (finale.changes or {})).items() if hash != GONE}
            # An edit of a version that has been replaced since leaves both, under either name.
            edited = {path: (take_versions(wanted, path) - {edit["read"]}) | {edit["saved"]} for path, edit in (finale.edits or {}).items()}
            for survey in [survey for survey in after if survey.ok]:
                found = hashes(survey)
                for path, versions in edited.items():
                    kept = take_versions(found, path)
                    self.expect(promise, versions <= kept, f"{what}, {survey.node} lacks the versions {versions - kept} of {path}", finale)
                    self.expect(20, kept <= versions, f"{what}, {survey.node} has the versions {kept - versions} of {path} again", finale)
                wrong, extra = [path for path in wanted if found.get(path, GONE) != wanted[path]], sorted(set(found) - set(wanted))
                self.expect(promise, not wrong, f"{what}, {len(wrong)} paths are missing or changed at {survey.node}: {wrong[:3]}", finale)
                self.expect(promise if finale.kind == "resolve" else 20, not extra, f"{what}, {survey.node} has {len(extra)} more paths: {extra[:3]}", finale)
                still = {conflict["id"] for conflict in survey.conflicts or []} & set(finale.resolved or [])
                self.expect(promise, not still, f"{what}, {survey.node} still lists {still}", finale)
                self.expect(18, survey.tree == after[0].tree and all(entry.get("state") == "committed" for entry in survey.tree.values()),
                            f"{what}, {survey.node} differs from {after[0].node}, or is not committed", finale)
                before = survey

    def service(self):
        healed, dead = self.of["healed"][0].t0, {death.who for death in self.of["died"]}
        for call in [call for call in self.calls if call.entered]:
            self.expect(22, call.t1 < math.inf or call.client in dead, f"{call.op} at {call.node} never returned", call)
            if call.op not in PLAIN:
                continue
            excused = self.faults("down", call.node, call.entered, call.t1) or call.op == "tree" and call.error in RACES
            excused = excused or call.op == "unlink" and call.error == "ENOENT"  # another site's editor was there first
            excused = excused or call.op == "occupy" and call.error == "ETXTBSY"
            if call.op == "save" and (call.error or "").startswith("NT_STATUS_IO_DEVICE_ERROR"):  # Samba's open for writing is a lock
                excused = excused or any(fault.kind in ("pause", "cut-node") and fault.t1 - fault.t0 > GIVEN_UP
                                         for fault in self.faults("waits", call.node, call.t0, call.t1))
            if call.error in ("ENOSPC", "EFAULT") and (call.op in ("save", "append") or call.verb in ("make", "save", "mkdir")):
                excused = excused or self.faults("full", call.node, call.t0, call.t1)
            self.expect(6, not call.error or excused, f"{call.op} {call.verb or ''} of {call.doc or call.thing} at {call.node} failed with {call.error}", call)
            end = call.t1 if call.t1 < math.inf else max(healed, call.t0)
            hindered = sum(min(fault.t1, end) - max(fault.t0, call.t0) for fault in self.faults("waits", call.node, call.t0, end))
            self.expect(12, end - call.t0 - hindered < PATIENCE, f"{call.op} at {call.node} took {end - call.t0:.0f} s, {hindered:.0f} of them under a fault", call)
        for call in self.of["vacancy"]:
            self.expect(6, call.listed == [], f"nobody has a file open, but {call.node} lists {call.listed}", call)
        for call in self.of["lab"]:
            if call.args[0] in ("start", "stop"):
                self.expect(22, call.code == 0, f"{' '.join(call.args)}: {call.said}", call)
        for call in self.of["recover"]:
            self.expect(22, call.whole, f"the nodes of {call.site} stay {call.roles}", call)
        for log in self.of["log"]:
            endings = [line for line in log.lines if "panicked" in line or "lab: ended" in line and not re.search("SIGKILL|status: 0$", line)]
            self.expect(22, not endings, f"{log.node} logged {endings[:2]}")
            restored = any(finale.kind in (*RESTORES, "missing-version") for finale in self.of["finale"])
            alarms = [line for line in log.lines[:log.before_finales if restored else None] if "ALARM" in line and self.takeover == math.inf]
            if any(finale.kind in RETIREMENTS and str(log.node).startswith(f"{finale.site}-") for finale in self.of["finale"]):
                alarms = [line for line in alarms if "this site has been retired" not in line]
            self.expect(16, not alarms, f"{log.node} logged {alarms[:1]}")

    def was_undone(self, opening):
        """Whether its unsaved writes had gone with their node before it let anybody in. The secret was then the file's content again."""
        end = opening.opened_up or opening.t1
        starts = [call.t0 for call in self.of["lab"] if call.args[0] == "start" and call.args[1] in (opening.node, site_of(opening.node))]
        return not opening.ok and any(fault.kind in ("stop", "replace-node", "swap-node", "shrink") or any(fault.t0 < start < end for start in starts)
                                      for fault in self.faults("down", opening.node, opening.t0, end))

    def secrets(self):
        undone = tuple(opening.doc for opening in self.of["open-up"] if self.was_undone(opening))
        for snoop in [snoop for snoop in self.of["snoop"] if snoop.learnt]:
            leaks = [way for way, docs in snoop.learnt.items() if "secret" in docs and not way.startswith(undone)]
            self.expect(26, not leaks, f"another user learnt a secret from {snoop.path} by {leaks}", snoop)

    def convergence(self):
        failures = self.of["settle"][-1].failures
        self.expect(18, not failures, f"the fleet did not settle: {failures}")
        self.expect(18, len(self.surveys) == len(self.of["begin"][0].nodes), f"only {[survey.node for survey in self.surveys]} could be read")
        stopped = [call for call in self.of["save"] + self.of["count"]
                   if not call.ok and any(fault.kind == "stop" for fault in self.faults("down", call.node, call.t0, call.t1))]
        for survey in self.surveys:
            first, node = self.surveys[0], survey.node
            differing = sorted(path for path in {*first.tree, *survey.tree} if first.tree.get(path) != survey.tree.get(path))
            self.expect(18, not differing, f"{first.node} and {node} differ in {len(differing)} paths: {differing[:3]}")
            unfinished = [(path, entry.get("error")) for path, entry in survey.tree.items() if entry.get("state") != "committed"]
            self.expect(18, not unfinished, f"tentative or unreadable at {node}: {unfinished[:3]}")
            records = [sorted(conflict["id"] for conflict in one.conflicts or []) for one in (first, survey)]
            self.expect(18, records[0] == records[1], f"{first.node} and {node} list other conflicts")
            listed = {conflict["copy_path"] for conflict in survey.conflicts or []}
            unlisted = [path for path in survey.tree if is_copy(path) and path not in listed]
            self.expect(21, not unlisted, f"{node} lists no conflict for {unlisted[:3]}")
            moved = {f"{save.doc}@{save.version}" for save in self.of["save"] if save.ok}
            needless = [path for path, entry in survey.tree.items() if path.startswith(("own/", "names/", "logs/", "counters/")) and (
                is_copy(path) or "/tmp" in path and any(f"{doc}@{version}" in moved for doc in entry.get("seen", MISSING)["docs"] for version in entry["seen"]["versions"]))]
            for call in stopped:
                needless = sorted(set(needless) - set([path for path in needless if is_unfinished(call, path, survey.tree[path])][:1]))
            self.expect(20, not needless, f"{node} has {needless[:3]}, which one site alone changed")
        quiet = [survey.status for survey in self.surveys if survey.status and not survey.status["tentative_entries"] and not survey.status["incoming_files"]]
        for csn, statuses in grouped(quiet, lambda status: status["committed_csn"]).items():
            self.expect(16, len({status["tree_digest"] for status in statuses}) == 1, f"the digests differ at commit {csn}")

    def succession(self):
        primaries = {survey.status["primary"] for survey in self.surveys if survey.status}
        pending = [survey.status["succession"] for survey in self.surveys if survey.status and survey.status["succession"]]
        for earlier in self.successions[:-1]:
            self.expect(23 if earlier.kind == "handover" else 24, earlier.done, f"the {earlier.kind} to {earlier.heir} did not end", earlier)
        if self.successions:
            last = self.successions[-1]
            self.expect(23 if last.kind == "handover" else 24, len(primaries) == 1 and not pending and (not last.begun or primaries == {last.heir}),
                        f"after the {last.kind} to {last.heir} the primaries are {primaries}, with {pending[:1]} under way", last)


def judge(calls):
    """For each promise's number: how it was broken, and how many times it was put to the test."""
    court = Judge(calls)
    for part in (court.documents, court.shared, court.names, court.tree, court.logs, court.counters, court.databases,
                 court.tables, court.claims, court.shifts, court.spellings, court.administration, court.archives, court.finales,
                 court.service, court.secrets, court.convergence, court.succession):
        part()
    return dict(court.broken), court.tried


def report(calls):
    if not any(call.op == "end" for call in calls):
        print("could not be tried: the record is unfinished")
        return 2
    if any(re.search("lab: ended.*SIG(HUP|INT)", line) for call in calls if call.op == "log" for line in call.lines):
        print("could not be tried: a node got a signal from outside the audit")
        return 2
    broken, tried = judge(calls)
    print(f"{len(calls)} calls; faults:", dict(Counter(call.kind for call in calls if call.op in ("fault", "chore", "finale"))))
    print("held:", ", ".join(f"P{number} ({tried[number]})" for number in JUDGED if tried[number] and number not in broken))
    print("not put to the test:", ", ".join(f"P{number}" for number in JUDGED if not tried[number]) or "none")
    for number, findings in sorted(broken.items()):
        print(f"P{number} BROKEN in {len(findings)} of {tried[number]}:", *(finding[:600] for finding in findings[:4]), sep="\n    ")
    idle = set(calls[0].nodes) - {call.node for call in calls if call.op == "list" and call.ok}
    if idle and not broken:
        print("could not be tried: nothing was read at", idle)
    return 1 if broken else 2 if idle else 0
