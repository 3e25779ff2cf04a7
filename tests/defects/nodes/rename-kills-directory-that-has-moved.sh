#!/bin/bash
# Harm: wrong answer
# Needs: a race
# Story: A program has a directory open. Another node moves that directory away just as this node renames another to its name, and other threads look at that name.
#   The moved directory is then listed as empty on this node, under its new name too, while the others show its files.
# Cause: the kernel takes the directory that it had looked up for the one that the rename has replaced, and marks its inode as dead.
#   crates/fs/src/fuse/node_ids.rs knows that, but only of the last answer for the name, which another thread's lookup may have changed.
# Remedy: give a new id to the earlier answers too.
. "$(dirname "$0")/../lib.sh"

sites oslo:3
timeout 100 python3 - "$(mnt oslo-1)" "$(mnt oslo-2)" <<'END'
import os, sys, threading, time
here, there = sys.argv[1:]
end = time.time() + 20
for attempt in range(1000):
    if time.time() > end:
        break
    top = f"/{attempt}"
    os.makedirs(f"{here}{top}/hull/deck")
    os.mkdir(f"{here}{top}/new")
    held = os.open(f"{here}{top}/hull", os.O_RDONLY)
    mover = threading.Thread(target=os.rename, args=(f"{there}{top}/hull", f"{there}{top}/moved"))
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
    lists = [os.listdir(f"{node}{top}/moved") for node in (here, there)]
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
