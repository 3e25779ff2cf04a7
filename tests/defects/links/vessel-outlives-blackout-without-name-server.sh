#!/bin/bash
# Harm: nobody aboard can open or save a file until the link is back
# Needs: three nodes that go by name, a name server ashore, and a blackout at sea
# Story: All three nodes of a vessel lose power at sea, and start again with no name server. Then the leader dies too. The
#   other two go on saving. When the link returns and the name server does not, the new leader still finds the office.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../field/named.bash"
machines bergen skarv:3
must at bergen-1 nft 'add table inet f; add chain inet f in { type filter hook input priority 0; }'
must found bergen-1
for n in 1 2 3; do
    must at skarv-$n nft 'add table inet nat; add chain inet nat in { type filter hook input priority 0; }; add rule inet nat in ip saddr 10.42.1.1 ct state new drop'
    must enrol skarv-$n
done
all_vote() { [ "$(cli skarv-1 status | grep -cE 'skarv-.*(leader|follower)')" = 3 ]; }
must within 60 all_vote
must save "$(tree skarv-1)/before.txt" "in port"

must lab cut skarv
for n in 1 2 3; do must halt skarv-$n -KILL; done
for n in 1 2 3; do at skarv-$n umount -l "$T/skarv-$n/mnt" 2>/dev/null; launch skarv-$n; done
for n in 1 2 3; do serving skarv-$n 60 || shows "skarv-$n does not serve after the blackout: $(tail -n 2 "$T/skarv-$n/log")"; done
within 60 all_vote || shows "the nodes do not find each other"
save "$(tree skarv-2)/after.txt" "after the blackout" || shows "no save after the blackout"

leader=$(cli skarv-1 status | grep -E 'skarv-.*leader' | grep -oE 'skarv-[0-9]')
if [ "$leader" = skarv-2 ]; then other=skarv-3; else other=skarv-2; fi
must halt "$leader" -KILL
save "$(tree $other)/last.txt" "with two nodes" || shows "no save after the leader's death"
for file in before after; do grep -q . "$(tree $other)/$file.txt" || shows "$file.txt is lost"; done

must at bergen-1 nft 'add rule inet f in udp dport 53 drop'
must lab heal
for file in before after last; do within 60 grep -q . "$(tree bergen-1)/$file.txt" || shows "$file.txt does not reach the office"; done
holds
