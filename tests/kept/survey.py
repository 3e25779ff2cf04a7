"""Prints what a node holds, a fact to a line: files with their attributes, conflicts, and all history with its bytes.

usage: survey.py PROGRAM DATA MOUNT
"""

import hashlib
import json
import os
import stat
import subprocess
import sys

PROGRAM, DATA, MOUNT = sys.argv[1:]


def hawser(command, *arguments):
    return subprocess.check_output([PROGRAM, command, "--data", DATA, *arguments], timeout=60)


def say(*words):
    print(*(ascii(str(word))[1:-1] for word in words), sep=" | ")


def summary(content):
    return content.decode().strip() if len(content) < 40 else hashlib.sha256(content).hexdigest()[:24]


def describe(path):
    found = os.lstat(path)
    facts = [stat.filemode(found.st_mode), f"{found.st_uid}:{found.st_gid}"]
    if stat.S_ISLNK(found.st_mode):
        facts.append(os.readlink(path))
    elif stat.S_ISREG(found.st_mode):
        with open(path, "rb") as file:
            facts += [found.st_mtime_ns, summary(file.read())]
    for name in sorted(os.listxattr(path, follow_symlinks=False)):
        facts.append(f"{name}={hashlib.sha256(os.getxattr(path, name)).hexdigest()[:12]}")
    say("file", path, *facts)


def walk(path):
    names = set()
    if os.path.lexists(path):
        describe(path)
        if stat.S_ISDIR(os.lstat(path).st_mode):
            names.update(os.listdir(path))
    whole = os.path.join(MOUNT, path)
    history = json.loads(hawser("history", "--json", whole))
    for version in history["versions"]:
        if version["kind"] == "file" and version["here"]:
            # Format 55's release named the site that had kept a version as its saver.
            last = version.get("kept") or version["saved"]
            say("version", path, last["site"], summary(hawser("history", "--cat", version["id"], whole)))
    for gone in history.get("deleted", []):
        say("deleted", os.path.join(path, gone["name"]), gone["deleted"]["site"], gone["deleted"]["time"])
        names.add(gone["name"])
    for name in sorted(names):
        walk(os.path.join(path, name))


os.chdir(MOUNT)
walk(".")
for conflict in json.loads(hawser("conflicts", "--json")):
    say("conflict", *(conflict[key] for key in ("path", "kind", "copy_path", "site", "time")))
