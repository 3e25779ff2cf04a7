#!/bin/bash
# Harm: wrong answer
# Needs: a race
# Story: A program has a directory open. Another node moves it away just as this node renames something to its name, or removes what has
#   taken that name. The program then finds its directory empty, or `..` in the old place.
# Cause: the kernel takes the directory that it had looked up for removed, though the site has removed another or none.
# Remedy: have the site refuse such a call, so that the kernel looks the names up again.
. "$(dirname "$0")/../lib.sh"

sites oslo:3
timeout 200 python3 - "$(mnt oslo-1)" "$(mnt oslo-2)" <<'END'
import ctypes, errno, os, sys, threading, time
here, there = sys.argv[1:]
def exchange(one, other):
    assert ctypes.CDLL(None).renameat2(-100, one.encode(), -100, other.encode(), 2) == 0
def seen_from(held):
    try:
        return os.listdir(held), os.stat("..", dir_fd=held).st_ino
    except OSError as error:
        return error
end = time.time() + 20
for attempt in range(1000):
    if time.time() > end:
        break
    top = f"/{attempt}"
    for path in "hull/deck", "new", "sub/moved":
        os.makedirs(f"{here}{top}/{path}")
    held = os.open(f"{here}{top}/hull", os.O_RDONLY)
    move, remove = [(os.rename, lambda path: os.rename(f"{here}{top}/new", path)), (exchange, os.rmdir)][attempt % 2]
    mover = threading.Thread(target=move, args=(f"{there}{top}/hull", f"{there}{top}/sub/moved"))
    mover.start()
    while mover.is_alive():
        try:
            remove(f"{here}{top}/hull")
            break
        except OSError as error:
            if error.errno != errno.ENOTEMPTY:
                print(f"attempt {attempt}: {error}")
                sys.exit(3)
    mover.join()
    # The list must be right at once, and `..` within moments.
    expected, patient_until = (["deck"], os.stat(f"{there}{top}/sub").st_ino), time.time() + 10
    while (seen := seen_from(held)) != expected:
        if isinstance(seen, OSError) or seen[0] != expected[0] or time.time() > patient_until:
            print(f"attempt {attempt}: {seen} instead of {expected}")
            sys.exit(3)
        time.sleep(0.05)
    os.close(held)
END
case $? in
0) holds ;;
3) shows "a program has lost the directory that it had open" ;;
*) untried "the program failed" ;;
esac
