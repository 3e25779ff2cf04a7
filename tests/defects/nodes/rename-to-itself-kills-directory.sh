#!/bin/bash
# Harm: wrong answer
# Needs: a race
# Story: A program renames a directory to the name that it has, while another node exchanges it with a second. One of them is then listed as empty on the first node.
# Cause: the kernel looks the name up twice, finds two directories, and takes the second for removed.
. "$(dirname "$0")/../lib.sh"

sites oslo:3
timeout 200 python3 - "$(mnt oslo-1)" "$(mnt oslo-2)" <<'END'
import ctypes, os, sys, threading, time
here, there = sys.argv[1:]
for name in "port", "starboard":
    os.makedirs(f"{here}/{name}/deck")
def exchange():
    assert ctypes.CDLL(None).renameat2(-100, f"{there}/port".encode(), -100, f"{there}/starboard".encode(), 2) == 0
end = time.time() + 10
while time.time() < end:
    held = [os.open(f"{here}/{name}", os.O_RDONLY) for name in ("port", "starboard")]
    mover = threading.Thread(target=exchange)
    mover.start()
    while mover.is_alive():
        os.rename(f"{here}/port", f"{here}/port")
    lists = [os.listdir(directory) for directory in (f"{here}/port", f"{here}/starboard", *held)]
    if lists != [["deck"]] * 4:
        print(lists)
        sys.exit(3)
    for descriptor in held:
        os.close(descriptor)
END
case $? in
0) holds ;;
3) shows "a directory that was renamed to itself is listed as empty" ;;
*) untried "the program failed" ;;
esac
