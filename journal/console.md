# The console

## The problem

It must work on a vessel with no internet, be built by `cargo build` alone, and be safe although any user can put any name in front of an administrator's browser.

## Decisions

- **Plain modules, and no framework.** A framework needs either a second toolchain or a vendored bundle that nobody reads. Three pages took about 400 lines.
  The plots are two polylines each.
- **One way to make an element,** which takes text only as text. A policy header forbids inline script and, through Trusted Types, any assignment of markup,
  so a later slip fails instead of running. Names go to the server percent-encoded, because they need not be UTF-8.
- **A bearer header, not a cookie.** A cookie needs a defence against cross-site requests and another against DNS rebinding, and on loopback it is shared
  with every other port. A header needs neither. The cost is that each new tab must sign in.
- **The node keeps the samples.** A browser that sampled would show an empty plot to whoever comes to ask why a catch-up is slow.
- **No page counts a directory.** A listing is a hundred rows from a key, so there is no "page 7 of 5,000", and a box that jumps to a name instead.

## At thirty million files

On the tree of `hawser-bench size --stock`, with no backlog and no conflicts, on a busy machine, five requests each: a page of a directory took 1 to 4 ms, and up to 15 the
first time. Status took 1.2 ms and a history under 2. With a backlog, a directory's page can take a second.

## What the pictures showed

The first conflict card offered *Keep the copy* without saying whose the copy was.

## Twenty sites

A site knew only its own nodes and disk. Logging those would have cost every vessel bytes all day, and told nothing while the primary is away. So the console asks, by the signed and relayed question
that `wait` uses, and only while its page is open. The table first had each link's problem in its cell, which took two lines; the words now follow the table, and twenty rows fit in 760 pixels.

The estimate of "8 days" came from one second in which a link had moved 20 bytes. There is now none until a twentieth of the backlog has gone, or 20 s have passed.

Settling a conflict by its id lists them all, so settling many one by one is quadratic. A bulk action lists them once, and checks each id again just before it acts.

## Limits

The list of conflicts is read whole for each page. A deleted name that is not UTF-8 can be restored only from the command line.
A directory's page also reads the site's backlog, for up to a second, each time that it refreshes. The connections that strangers can hold on the port have been bounded since dbbca4c.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

### The console

| Page | Shows |
|---|---|
| Fleet | Every site, worst first, with its link, backlog, nodes, disk, release and alarms. Then this site's obstacles and nodes, and plots of its backlog that go back a day, or to the node's start. |
| Files | A directory, a hundred names at a time, each with its state, and for a directory what is unfinished within it. A file or a directory leads to its [history](../docs/history.md), where you can restore, or go back to a time. |
| Conflicts | The [conflicts](../docs/conflicts.md), a hundred at a time, with both versions' authors, sizes and downloads. Search by any path, person, site or kind that it shows. Settle one, those that you tick, or all that match. A choice is made for those that allow it, and the rest stay selected. |

Links and backlogs are as this site sees them. For the link between two other sites, open the console at one of them.
Nodes, alarms and the gateway's disk are each site's own word. It is asked three times a minute, only while the page is open, and from [level](../docs/upgrades.md) 3 on. Times are in the browser's zone.

- What a site that is out of touch has saved is *unknown*, and its figures are marked as bounds. A node that has no majority, or is behind, says from when its figures are.
- *Time to catch up* covers every site in the table that is in touch. *None known* means that some site's backlog is not known here.
- If the node stops answering, the page is emptied within ten seconds, and says when the node last did.
- Restoring, and settling many conflicts, go on if you reload or close the page. Every page shows their progress, and their own pages give the last ten outcomes.
  If the node stops half-way, they say so after its next start. To finish a directory, press Restore again, or run `hawser restore DIRECTORY`.
- A deleted directory is listed until all of it is back, whatever has its name. If over 20,000 deleted things would have to be compared, it stays listed.
- A conflict that is saved or moved after the page has counted it, on screen or not, is marked, and can be neither settled nor selected until you press "I have looked".
  Going back to a time is refused if its fields or its steps are no longer those that were shown.
- Buttons rest for a second after a change, or when they have moved, so that a double click acts once.

### Who can use it

The credential is worth as much as root's access to the tree: it lists every name, reads files that are in conflict, and can resolve and restore anywhere. Only root and the node's user can
get it, from `hawser console`. It is new each time the node starts, and is never written down, so sign in again after a restart.

While the node is down, any local user can take a port from 1024 up. The key that an open tab then sends them is already worthless. The node starts without its
console, raises an [alarm](../docs/operations.md#alarms), and takes the port once it is free; until then `hawser console` prints no address. But a *page* that you load from that
user can stay in your browser, and read the next key. So **on a machine with users whom you do not trust, choose a port under 1024**, such as `--http 748`.
Only root can take one, and `serve --user` binds it before giving up root.

A port alone listens on loopback. The traffic is not encrypted, so the console and its API serve only the node's own machine.
From another, use `ssh -L 7480:127.0.0.1:7480`, or a proxy on the node's machine that adds TLS.
`--http 0.0.0.0:7480` opens the pages for [monitoring](../docs/monitoring.md) to the network, and all else there gets 403. A connection carries one request, and without the credential it lasts for at most 30 s.
There are at most 256 such connections, and one more pushes out the oldest from the host that has the most.

The browser keeps the credential for that tab, and sends it in a header. There is no cookie, so another site's page cannot act in your name. Names are only
ever shown as text, with control characters spelt out.
