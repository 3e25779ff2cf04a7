#!/bin/bash
# Harm: wrong answer
# Needs: a race, so it shows only now and then
# Story: As in rename-kills-directory-that-has-moved.sh, but the other node moves the directory into another parent.
# Cause: by reading, `try_to_move` in crates/fs/src/fuse/cache.rs records the new place of an id that the kernel has meanwhile taken for removed.
. "$(dirname "$0")/../lib.sh"

sites oslo:3
timeout 100 python3 - "$(mnt oslo-1)" "$(mnt oslo-2)" <<'END'
import os, sys, threading, time
here, there = sys.argv[1:]
end = time.time() + 40
for attempt in range(1000):
    if time.time() > end:
        break
    top = f"/{attempt}"
    os.makedirs(f"{here}{top}/hull/deck")
    os.mkdir(f"{here}{top}/new"); os.mkdir(f"{here}{top}/sub")
    held = os.open(f"{here}{top}/hull", os.O_RDONLY)
    mover = threading.Thread(target=os.rename, args=(f"{there}{top}/hull", f"{there}{top}/sub/moved"))
    def look():
        while mover.is_alive():
            os.path.exists(f"{here}{top}/hull")
    lookers = [threading.Thread(target=look) for _ in range(6)]
    for thread in mover, *lookers:
        thread.start()
    while mover.is_alive():
        try:
            os.rename(f"{here}{top}/new", f"{here}{top}/hull")
            break
        except OSError:
            pass
    for thread in mover, *lookers:
        thread.join()
    lists = [os.listdir(f"{node}{top}/sub/moved") for node in (here, there)]
    if lists[0] != lists[1]:
        print(f"attempt {attempt}: one node lists {lists[0]}, and the other {lists[1]}")
        sys.exit(3)
    os.close(held)
END
case $? in
0) holds ;;
3) shows "a directory that has moved is listed as empty" ;;
*) untried "the program failed" ;;
esac
