# The restart rule: who may vote after a restart

## The problem

Raft assumes that a node remembers its vote and every entry that it acknowledged. A virtual machine put back from a
snapshot, a replaced disk and a flipped bit all break that, and an old disk looks exactly like an ordinary restart.
Two things can then go wrong, with three nodes:

- A and C hold a save, and B lags. A dies, and C comes back without the save. B and C elect each other. The save is gone.
- A is frozen, and B and C elect B. C comes back without its vote. A wakes, and C acknowledges its entries. Two leaders commit.

The second needs no election at all, so "do not vote until you have caught up" is not enough: a restarted node must not
even take entries until it has its vote back.

## The rule

Every start is treated as amnesia. A node begins *asking*: it runs no Raft, and polls the others for their vote, the end
of their log, their membership and their standing. It is admitted in one of two ways (`admission.rs`):

1. **From a leader.** It has heard from so many *trusted* nodes that the rest, itself included, are no majority. One of
   them is the leader, under the highest vote that anyone reported.
2. **From everyone.** It has heard from every voter, and those that know their log to be incomplete are no majority.

It then stores the highest vote that it heard, and starts Raft as *catching up*. The highest end of log is its *floor*.
Until its own log reaches the floor it does not campaign, and it votes only for a candidate whose log does. After that
it is *trusted*. It answers calls only once it has applied a batch of its own.

Consensus itself is untouched: the rule only decides what reaches openraft, and when.

## Why it is safe

Call the node C, and the nodes that it heard from its witnesses. Every report is given after C started.

**Votes.** Suppose that C's forgotten vote helps B to win. B's majority contains a witness D, since the others are no
majority. If D is B, or voted before it reported, then C's new vote is at least B's. That leaves a D who reports first
and votes later. With five nodes this is real: B holds C's vote and is frozen, C recovers from A, D and E and goes back to
acknowledging A, then B wakes and gets D's vote.

So a candidate must show each voter that voter's *ticket*, all of which it fixes before its first request leaves. A node
draws a new ticket when it first hears from a new run of another, and before it reports. B fixed its tickets before C
voted, hence before C restarted, hence before D drew a new one. D refuses. No clock is involved.

**Entries.** Suppose that C acknowledged entry x, and that x is committed, now or later. "Later" is why a majority of
witnesses is not enough: with five nodes, x may be at the leader and at C alone when C asks, and commit afterwards on the
strength of C's old acknowledgement. But the leader that sent x has it, and so has every later leader if x commits. The
first way in includes the newest leader, and the second includes everyone. So the floor is at or past x, and C votes
as if it still had x. A report that is older than the news of any other node's restart is not used, so x cannot pass
from one node to another between two reports and then be forgotten by the first.

**Membership.** An old disk may not know who the voters are. The test is made against the newest committed membership
and the newest one in any log that was reported, and C asks every node that any of them names.

**What it cannot know.** If every node that held x has an old disk, x is gone and nobody can tell. That takes a majority
restarting together, which is exactly when the first way in is closed. Such a start is reported as *cold*.

## Eras, and a wrong first guess

The first plan was to draw a new origin at each cold start. It has a hole. Take old disks that end with the uncommitted
tail of a leader who was later deposed. After the restore that tail commits, ahead of any marker that the new leader can
write, and it mints names that the lost history had given to other entries. The marker cannot go first either, since the
tail may just as well have been committed and sent out.

So the state machine is told of an *era* before the first command of every leadership, with a nonce that the leader
draws. One run of one leader writes an era, so no era is ever continued in two ways, and names are safe even if a cold
start were missed. The price is one origin for each election. `cold` now only tells a primary to look for a longer chain.

## A restart while a disk is being replaced

The checker used to keep these two apart, since together they stopped the site until an administrator ran `hawser recover`. The node with the new disk has a new id, and no vote
until it has caught up. So the restarted node had no leader to hear from, and waited for a word from a voter that no longer existed. Two things were missing.

- **A word from the dead.** A newer node that answers at a voter's address is that machine with a new disk, as the leader already assumed when it promoted one. The voter now counts as having
  reported an empty log that is known to be incomplete. That is the case of a damaged log, which the second way in covers, so the argument above is unchanged. It rests on the administrator
  not giving a living node's address to another.
- **Joining without a majority.** A token is spent in the site log, which a stopped site cannot write.

| Option | |
|---|---|
| Leave it to `hawser recover` | It loses nothing here. But it is the one command that can split a site, and a disk that dies in a power cut is too ordinary for it. |
| Honour any token, and record that later | A used token would open every stopped site |
| A token that only the issuing process honours, from its memory | Chosen. It is still good once, and needs no disk. |

Letting harm pass from node to node showed a third gap, by reading. A node that came back with an old disk was shown as a `follower` once it had *looked* for the bytes that it lacked, even if
their only holder was out of reach. An administrator who trusted that could have wiped that holder. It now stays `catching-up` until it has them.

## What it costs

- A node of three that restarts while another is down waits for it, or for `hawser recover`. Plain Raft would carry on. [Only an administrator's promise](blackout.md) can lift that.
- A disk copied when the site had a single node believes that it is alone. Nothing that it holds can tell it otherwise.
  It listens for 2.5 s before it starts, which is enough if the others are running. If it does run apart, it stops for
  good on first contact and keeps its files. Saves made on it meanwhile must be copied by hand.
- If all voters are restored from old disks while a node is still joining, that node may be ahead of them. It then
  [gives way](foundings.md#inside-a-site-marks).

## How it was checked

`crates/sitelog/tests/group` has both stories above, for old, empty and damaged disks. The random test kills, freezes
and cuts nodes, and rolls back, wipes and damages their disks, under load, on a network that loses, repeats and delays 2%
of messages. Six runs of 100 rounds each (three with three nodes, three with five) acknowledged 106,136 commands, lost
none, repeated none and read nothing stale.

Planted bugs, against the 32 tests of the time:

| Bug | Tests that failed |
|---|---|
| Admit a node at once | 8 |
| No floor for the log | 4 |
| Do not adopt the highest vote | 0 |
| Apply repeated batches | 12 |
| A leader reads without asking a majority | 5 |

The third showed a gap: the real leader's heartbeat always restored the vote first. A test in which only the deposed
leader can send entries now catches it. Tickets are tested by themselves; the five-node race that needs them is argued
here and was not reproduced.
