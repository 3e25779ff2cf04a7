#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: A client has a drawing open for writing through a node that is then paused. Another client saves it through another node's Samba, once the site
#   has given the first up. The node wakes, and the first client saves over that work. While no other node serves Samba, a pause must cost it nothing.
. "$(dirname "$0")/../lib.sh"

sites skarv:3
M=$(mnt skarv-1)
must lab share skarv
must save "$M/drawing" "first"
must save "$M/mark" ""
windows_client
must client_does "first = Client('10.42.1.2'); held = first.open('drawing', READ | WRITE, share=1)
def store(client, file, data): client.write(file, data); client.call(7, struct.pack('<H6x16s', 24, file))"

program locker
must does locker "import fcntl; mark = open('$(mnt skarv-2)/mark'); fcntl.flock(mark, fcntl.LOCK_EX)"
must lab pause skarv-2
must timeout 90 flock "$M/mark" true
must lab resume skarv-2
client_does "store(first, held, b'after a pause')" || shows "the only server's client cannot save after a pause"
must client_does "first.close(first.open('mark', READ))"

must lab pause skarv-2
client_does "second = Client('10.42.1.3'); file = second.open('drawing', READ | WRITE, share=1); store(second, file, b'work of the second'); second.close(file)" ||
    shows "a silent node keeps the drawing in use"
must lab resume skarv-2
client_does "store(first, held, b'work of the first ')"
grep -rq "work of the second" "$M" || shows "the second client's save was replaced"
client_does "first.close(held)"
client_does "held = first.open('drawing', READ | WRITE, share=1); store(first, held, b'opened once again ')" || shows "the first client cannot save after opening it again"
holds
