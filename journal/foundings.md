# One history for each site

A site's keys do not say *which* nodes are the site. A rebuild, a recovery, a reset or an old disk could each start a second site log under
them. The twin then heard of saves whose bytes it lacked, said that its site had lost them, and they were deleted everywhere.
Inside a site, a restore used terms and indexes again, so that Raft took two histories for one.

## Between sites: foundings

Each life of a site has a number, its *founding* (`model/src/founding.rs`). It is kept in the upper bits of the site log's terms, so every node
learns it from Raft, and no election among older nodes outranks it.

| What raises it | By how much |
|---|---|
| `join --rebuild`, decided in the primary's log | Above all that the primary knows |
| `recover` | Above all that the survivors know |
| Each step from one voter to more | Above its own disks from before, which can run alone |
| `reset` of its only node | Just above that node's own, so that resetting an old disk outranks nothing else |

The site signs its founding and logs it. Both ends of a link first say theirs (`wan/src/founding.rs`), and an earlier one is traded no entry.
So it neither gives up the later one's saves, nor hears its own given up. It is shown the later one, and is then *superseded*: it closes its links,
refuses changes with `EROFS`, and keeps its tree for `hawser site rescue`. `hawser recover` there makes it the latest again.

We considered letting an earlier founding take over by itself when it is at the later one's addresses, since that looks like a restore. But
old disks that turn up look the same, and would then take in the deletion of the very saves for which they were fetched.

## Inside a site: marks

Each node keeps a mark of all that it has applied, which changes with each leader and each era (`sitelog/src/history.rs`). Probes carry it, so nodes
compare ten times a second. A node with another mark is a *rival*. Nothing is taken from it, and it counts as an empty disk.

- A node whose rivals are a majority of its voters, and agree, drops its rows and log. If it has served, it stops first.
  But a voter that has no vote in their history [keeps all](bugs/two-old-disks-outvote-a-later-node.md): they did not wait to hear what it holds.
- A sole voter that meets running voters with another history unmounts its tree, delivers its saves, and stops for good.
- Otherwise nobody gives way until `hawser recover` chooses.

The rows are synced when a cold era begins, so that a power cut cannot hide which history a restored node belongs to.

## Delivering what a twin has saved

A twin confirms saves until it hears that it is one, since a vessel must work alone. From then on it takes in nothing, and *delivers* (`wan/src/delivery.rs`):
it dials its site's later nodes, the primary or any other site, and sends the entries that are lacking there. They go as tentative ones, even if it has committed
them itself. Each start has an origin of its own, so they meet the fleet's work like a vessel's, and moves, deletions and rights come along.

- Bytes go before their entries. Otherwise the site's present nodes would hear of a save of their own that nobody has, and have it given up.
- It is no link, since a gateway holds one link to each site, and a twin's would keep pushing out that of the nodes in force.
- We considered importing its rescue instead. That would make every save twice if the twin were then reinstated, as a restored site is.

## `reset` goes by facts

A running node keeps its voters, the primary, the founding and the sites' addresses in the file `neighbours`, at most an eighth of a second behind.
It removes the file if it cannot write it, or is removed from its site. Without the file, `reset` refuses. A node that was alone
listens for neighbours at its next start before it founds the site again.

## What it costs

- **A whole site that is restored to before its last rebuild, recovery or reset, or to when it had one node and has since had more, needs `hawser recover`.** It used to rejoin
  by itself. Nothing tells it from a twin.
- A site's only node that is wiped needs `join --rebuild`, even at the same address. That waits until the primary's link to the old node has ended.
- A one-node site takes 2.1 s longer to restart, and 2.5 s longer at its first start after a reset.
- Creating a file waits for the disk while the site has a node without a vote.
- The data format and the wire version were raised. Each link and each probe carries a few bytes more.

## What is left

- A file that is damaged on a twin's disks is not delivered, and is given up.
- Three kinds of save at a twin must be rescued by hand, as its alarm says: those that the fleet had already given up, those whose entries a primary's twin has dropped by running
  alone for longer than the retention, and all if it can dial nobody.
- A node that gives way lost what only its abandoned history had. It now [delivers first](old-disks.md).
- Marks tell histories apart. Nodes that executed the same entries differently [raise an alarm](bugs/nodes-that-differ-raise-no-alarm.md), and must be reset by hand.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

### A site that has been superseded

Such nodes find out when they reach another site. They raise `superseded`, take in nothing more, and refuse changes with `EROFS`. Their tree stays as it was.
`hawser wait` does not return there, and if they were the primary, they call nothing `committed`.

They then **deliver** by themselves what they had not sent, to any node of the fleet that they can dial over TCP. That also takes every version which it lacks or knows to be damaged,
whether current, [missing](../docs/runbooks/damage.md#missing-versions), replaced or deleted. Their work meets the fleet's as a returning vessel's does.
A delivery waits out a [pause](../docs/network.md#a-metered-link), or goes to another site. It keeps to a cap on average, a megabyte at a time.
A file that is still open follows when it is closed. **Erase nothing until `hawser status` there says that the saves have been delivered.** If it goes on saying why they have not,
rescue them by hand. A file that is damaged on their disks is left out, and named in their status.

After `recover` they rejoin like any restored site, and it is the other nodes that are refused.
If the other nodes are to stay, erase these instead, and join them again.

### Retiring a site

The wait covers what skarv holds of other sites' saves too. `retire` first reads all that the primary stores, also in a bucket. It fetches from skarv every version that is absent or damaged, old versions and deleted files too,
so **keep the site running until it has been retired**. That takes as long as `hawser verify`, and longer on a slow link. If the link
breaks, the site stays a member: run the command again once it is connected. A site that does not answer for 10 s is retired only if the primary, or another site within reach, reads and finds sound every file, old version and deleted file
that the tree remembers. Otherwise the command names the versions at risk. If the site is lost or stolen, add `--lose-history`: that leaves out the reading and fetches for at most 15 s. What has not come by then cannot be restored.

Every site that has heard refuses its links, and neither `hawser wait` nor reclaiming waits for it. No file is deleted: a version whose bytes only it held
is [missing](../docs/runbooks/damage.md#missing-versions). It cannot be undone, and the name cannot be used again. What the site had passed on before is kept. What reaches the primary only afterwards, by way of
another site, [has less effect](../docs/runbooks/stolen-node.md#changes-under-void-keys).

The retired site finds out within seconds of reaching one that has heard. It raises `retired`, still shows its tree, and refuses changes with `EROFS`.
Until then it works on like any site that is cut off. To rescue what it never sent.

A site that is retired, or gets no answer from the primary in 5 s, cannot know whether the primary has since been lost or restored. So it also rescues what was committed
lately, unless all other sites had acknowledged it. Much of that is usually in the fleet already.

A database is listed with its log or journal. The archive has all that `hawser site unsent` lists, and the directories above it, each with its owner, mode and access list. So under `rescued/`
everybody can read what they could aboard, and no more. Do not build it with `tar` from that list, which would leave the directories out. A directory whose name or rights have changed is in it too.
An import repeats no delete or move, and changes no directory's rights, so the command names each of those on standard error, in order. Keep that list. A damaged file or a socket is left out and named, and the command then exits with 1.
A file that is being rewritten is there as its last whole version, with the rest beside it as `name (from unfinished save TIME)`.
