# The main job, and the number that measures it

## The problem

A site is cut off, for minutes or for three weeks, and people on both sides keep working. Then the link returns. The job
is to bring every site to the same tree while nobody has to stop. We call that **catch-up**.

It is the main job because it is where all of the difficulties meet: a long log to replay, conflicts, a link that is
far too slow, and users who must not notice. A system that does it well is also good when the link is up, since that is
only a catch-up of one entry. So Hawser has no separate connected mode.

## The number

Catch-up time runs from link-up until every save acknowledged before then, or a successor, is readable and committed at
every connected site. Seconds alone would say more about the link than about us, so we divide by a **floor** that is
worked out without Hawser: the net change in the heavier direction, compressed with `zstd -19 --long --patch-from`
against the old versions, divided by the link's rate.

The target is 1.25 times the floor at 2 Mbit/s, 600 ms and 1% loss. The size to reach is 30 million files, a vessel
with 200,000 operations, and one to ten million on shore.

Some arithmetic says where that quarter can go. The standard workload leaves 800 compressed bytes for each operation, so
we may spend 200 more. IP and TCP headers take about 29 of them, and resending 1% takes 8. A 32-byte content hash and a
log entry must fit in the rest, together with every idle moment of the link. One round trip for each file would cost as
much as 150,000 bytes. So nothing may wait for an answer per file, and the log must be lean.

## What keeps it honest

Catch-up could be made quick by freezing the site, by sending large files in one piece, or by letting the last writer
win. Three guards rule those out, and are reported with it:

- how long a local save and an open take during catch-up, against a quiet site;
- how long a small save takes to show at another site, also behind a large transfer;
- no save lost, and no conflict copy without a concurrent change.

## Measures that we passed over

- *Operations replayed a second.* On these links the wire is the limit by orders of magnitude, so it would reward the
  wrong work. We only need replay not to be the limit.
- *Bytes on the wire.* It cannot see an idle link. We report it beside the time.
- *Time until the names agree.* Quick and flattering, but nobody can open a name.
