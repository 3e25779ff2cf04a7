#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A client has a drawing open through one node's Samba, and lets others only read it. Through another node's, a second client writes, overwrites,
#   renames, replaces and deletes it. Each must be refused, reading must not, and all must work once the first has closed it. Of two that open it at once, one wins.
. "$(dirname "$0")/../lib.sh"

sites skarv:3
M=$(mnt skarv-3)
must lab share skarv
windows_client
must client_does "
first, second, OTHERS_MAY_READ, CREATE, OVERWRITE = Client('10.42.1.1'), Client('10.42.1.2'), 1, 2, 5
def is_refused(action):
    try: action()
    except AssertionError as error:
        assert '0xc0000043' in str(error), error
        return True
    return False
def rename(name, to):
    file = second.open(name, DELETE)
    try: second.set(file, 10, struct.pack('<B15xI', 1, len(wide(to))) + wide(to) + bytes(4))
    finally: second.close(file)"
must save "$M/other" other
for name in written read made; do
    case $name in
    written) must save "$M/$name" drawing; must client_does "held = first.open('$name', READ | WRITE, share=OTHERS_MAY_READ)" ;;
    read) must save "$M/$name" drawing; must client_does "held = first.open('$name', READ, share=OTHERS_MAY_READ)" ;;
    made) must client_does "held = first.open('$name', WRITE, share=OTHERS_MAY_READ, disposition=CREATE); first.write(held, b'drawing')" ;;
    esac
    for change in "second.open('$name', WRITE)" "second.open('$name', WRITE, disposition=OVERWRITE)" "rename('$name', 'moved')" "rename('other', '$name')"; do
        client_does "assert is_refused(lambda: $change)" || shows "no sharing violation for $change"
    done
    must client_does "is_refused(lambda: second.close(second.open('$name', DELETE, DELETE_ON_CLOSE)))"
    client_does "second.close(second.open('$name', READ))" || shows "a reader of '$name' was refused"
    must client_does "first.close(held)"
    [ "$(cat "$M/$name")" = drawing ] || shows "'$name' was changed or deleted while it was open"
    client_does "second.close(second.open('$name', WRITE)); rename('$name', '$name.bak')" || shows "'$name' is still in use after its close"
done

client_does "
from concurrent.futures import ThreadPoolExecutor
for _ in range(5):
    won = []
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda client: is_refused(lambda: won.append((client, client.open('other', WRITE, share=OTHERS_MAY_READ)))), [first, second]))
    assert len(won) == 1, len(won)
    won[0][0].close(won[0][1])" || shows "of two that opened a file at once, not just one got it"
holds
