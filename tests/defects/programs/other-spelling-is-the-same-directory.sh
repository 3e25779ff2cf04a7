#!/bin/bash
# Harm: wrong answer
# Promise: P168, P62
# Needs: plain use, in a case-insensitive fleet
# Story: Kari stands in Hull/Deck while others keep using hull/deck with all kinds of calls. Her `getcwd` must never change, and theirs must give the true name.
#   A lock and a watch on the directory hold for every spelling, and her directory follows a rename. In the control all use the true names.
# Cause: Linux keeps one name for a directory, and changes it to the spelling that was last looked up.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up <<<$'case_insensitive = true\n[[site]]\nname = "bergen"'
as_service bergen-1
B=$(mnt bergen-1)
must install -d -m 1777 -o 7002 "$B/ship"
control && typed=Hull/Deck || typed=hull/DECK
said=$(as 7001 timeout 100 /usr/bin/python3 - "$B/ship" "$typed" 2>&1 <<'END'
import concurrent.futures, ctypes, fcntl, os, shutil, stat, sys, time
top = os.path.realpath(sys.argv[1])
true, typed = top + '/Hull/Deck', top + '/' + sys.argv[2]
os.makedirs(true); open(true + '/frames', 'w').close(); os.chdir(typed)
def fails(error, call, *arguments):
    try: call(*arguments)
    except error: return True
def use(name):
    for _ in range(15):
        for found in os.lstat(typed), os.stat(typed): assert stat.S_ISDIR(found.st_mode) and found.st_ino == os.stat('.').st_ino
        assert 'frames' in os.listdir(typed) and fails(OSError, os.readlink, typed)
        assert fails(FileExistsError, os.mkdir, typed) and fails(OSError, os.rmdir, typed)
        os.close(os.open(typed, os.O_DIRECTORY | os.O_NOFOLLOW))
    os.makedirs(f'{typed}/{name}/a'); os.rename(f'{typed}/{name}', f'{typed}/{name}2'); shutil.rmtree(f'{typed}/{name.upper()}2')
with concurrent.futures.ThreadPoolExecutor() as pool:
    users = [pool.submit(use, name) for name in 'abc']
    while not all(user.done() for user in users):
        assert os.getcwd() == true, os.getcwd()
        time.sleep(0.0002)
    for user in users: user.result()
fcntl.flock(os.open(true, 0), fcntl.LOCK_EX)
assert fails(BlockingIOError, fcntl.flock, os.open(typed, 0), fcntl.LOCK_EX | fcntl.LOCK_NB), 'two have the lock'
libc = ctypes.CDLL(None); watch = libc.inotify_init1(os.O_NONBLOCK); libc.inotify_add_watch(watch, true.encode(), 0x200)
os.unlink(typed + '/frames')
assert b'frames' in os.read(watch, 999)
os.rename(os.path.dirname(typed), top + '/Keel')
assert os.getcwd() == top + '/Keel/Deck', os.getcwd()
END
) || shows "$(tail -n 3 <<<"$said")"
holds
