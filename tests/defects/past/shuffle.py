"""Changes a folder at random, and checks that `hawser restore --at` brings back each earlier state: shuffle.py FOLDER SEED."""

import json
import os
import random
import shlex
import shutil
import stat
import subprocess
import sys
import time
from pathlib import Path

top, chance = Path(sys.argv[1]), random.Random(int(sys.argv[2]))


def hawser(*words):
    done = subprocess.run([os.environ["HAWSER"], *words], cwd=top.parent, capture_output=True, text=True, check=False)
    assert done.returncode == 0, (words, done.stdout, done.stderr)
    return done.stdout


def state(folder):
    found = {}
    for path in folder.rglob("*"):
        it = path.lstat()
        content = None
        if stat.S_ISREG(it.st_mode):
            content = (path.read_bytes(), it.st_mtime_ns)
        elif stat.S_ISLNK(it.st_mode):
            content = os.readlink(path)
        extended = {name: os.getxattr(path, name) for name in os.listxattr(path, follow_symlinks=False)}
        found[str(path.relative_to(folder))] = (oct(it.st_mode), it.st_uid, extended, content)
    return found


def change():
    things = sorted(top.rglob("*"))
    folders = [top] + [it for it in things if it.is_dir()]
    # Few names, so that they are used again and swapped.
    new, old = chance.choice(folders) / chance.choice("abcde"), chance.choice(things or [top / "a"])
    step = chance.choice(["write"] * 5 + ["rename"] * 5 + ["mkdir"] * 3 + ["remove", "link", "attribute", "attribute"])
    if step == "write" and not new.is_symlink():
        new.write_bytes(chance.randbytes(chance.choice([0, 5, 3000])))
    elif step == "rename":
        old.rename(new)
    elif step == "mkdir":
        new.mkdir()
    elif step == "remove":
        shutil.rmtree(old) if old.is_dir() else old.unlink()
    elif step == "link":
        new.symlink_to(f"/nowhere/{chance.random()}")
    elif step == "attribute" and not old.is_symlink():
        number = chance.randrange(8)
        chance.choice(
            [
                lambda: old.chmod(0o700 | number << 3 | number),
                lambda: os.chown(old, 7100 + number, -1),
                lambda: os.utime(old, (0, number * 1000)),
                lambda: os.setxattr(old, "user.note", bytes([number])),
            ]
        )()


def work(changes):
    for _ in range(changes):
        try:
            change()
        except (FileExistsError, FileNotFoundError, IsADirectoryError, NotADirectoryError):
            pass
        except OSError as error:
            assert error.strerror in ("Invalid argument", "Directory not empty"), error
    hawser("log")
    moment = time.strftime("%FT%TZ", time.gmtime())
    time.sleep(1.1)
    return moment, state(top)


def expect(folder, wanted, said):
    found = state(folder)
    wrong = {name: (found.get(name), wanted.get(name)) for name in found | wanted if found.get(name) != wanted.get(name)}
    assert not wrong, f"seed {sys.argv[2]}: {said} {[(name, f'{a!r:.90}', f'{b!r:.90}') for name, (a, b) in wrong.items()]}"


def browse():
    for moment, wanted in past:
        expect(top.parent / ".hawser/past" / moment.replace("T", "_").replace(":", ".") / top.name, wanted, f"on the mount at {moment}")


top.mkdir()
past = [work(150), work(40), work(40)]
browse()
for number, (moment, wanted) in enumerate(past[:2]):
    copy = top.with_name(f"{top.name} as it was {number}")
    expect(copy, wanted, hawser("restore", top, "--at", moment, "--to", copy, "--yes"))
    assert not json.loads(hawser("restore", top, "--at", moment, "--to", copy, "--json"))["steps"]
expect(top, past[2][1], "a copy changed the original")

said = hawser("restore", top, "--at", past[0][0], "--yes")
expect(top, past[0][1], said)
assert not json.loads(hawser("restore", top, "--at", past[0][0], "--json"))["steps"]
undo = shlex.split(said.partition("To undo this: hawser ")[2])
expect(top, past[2][1], "undoing: " + hawser(*undo, "--yes"))
work(20)
expect(top, past[1][1], "at last: " + hawser("restore", top, "--at", past[1][0], "--yes"))
browse()
