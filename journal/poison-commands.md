# One bad command costs one command

## The problem

Three ordinary saves made sealing recurse for ever. The command was in the site log, so all three nodes overflowed their stacks, and did so again at
each start. That bug is fixed. This is about the next one, which may also be a panic or a loop, and may come in another site's entry.

## Surviving it

The options were compared on paper.

| Option | |
|---|---|
| Crash, and skip at the next start what a marker says was under way | Needs something to restart the node. Every mount of the site dies, with its open files and locks. A kill at the wrong moment looks the same. |
| Try each command before it enters the log | Doubles the cost of all, and the rows may have changed by the time that it is executed. |
| Execute in a child process | The store would have to be shared between processes. |
| Jump out of the failing code from a signal handler | A stack overflows in its deepest call, which is often the allocator, and that thread would go on using it. |
| **Execute on another thread, and abandon that** | Chosen (`crates/contain`). |

It works because `execute` is pure: until its changes are taken, it has done nothing. The one danger is a thread that is stopped while it holds a lock of
the store. So reads go *outside*, where a thread is never stopped, and which it enters only with a megabyte of stack to spare. Work that comes by there
unwinds instead, and leaks nothing. Release builds now unwind for that; any other panic still ends the node.

A stopped thread keeps its memory and one snapshot of the store until the node restarts. We accept that.

## Telling endless from long

A limit on wall time would skip a good command on a paused machine, so only processor time counts, and at most 50 ms between two looks. A limit on
that alone would refuse the few commands that rightly read millions of rows. Counting reads would let a loop that reads go on for ever. So the clock
starts again at each stored row that the command has not read before. There are only so many.

## Agreeing

This vote was taken out when [the log came to carry rows](rows-in-the-log.md#bad-commands).

One node's failure proves nothing, since its rows may be damaged. The verdict cannot go through the log, because the log is stuck at that very command. So
the nodes ask each other. If any has executed it, the node that failed makes its rows again. If a majority have failed, all skip it.

A node that was away, and has been upgraded since, would execute it after all. So an order in the log confirms the verdict, and a node that finds no record
of it drops its rows. Between the two it is not yet serving, unless it was up and cut off from the others at just that time.

## What is skipped

Skipping a tick would keep every draft of the site from being sealed, and the next tick would fail too. So a failed tick seals the drafts one by one, and
marks the one that fails. That costs two faults, or about four seconds for a loop.

A peer's entry is never skipped, since that would break the one order. It is refused, and so never relayed or committed. We first dropped the link, as
for any refusal. That also stopped all that the vessel was being sent, so the link now stays up.

A program retries, and so does a peer. After one poison command, others of its sort are first tried on a snapshot, beside the log.

## How it did

With bugs planted in the rules themselves, on a site of three nodes, the slowest save of somebody else took, in seconds:

| The bug is met by | Panic | Overflow | Loop, with or without reads | Sleep |
|---|---|---|---|---|
| A call | 0.08 | 0.12 | 2.2 | 2.2 |
| The sealing of a save | 0.08 | 0.24 | 4.5 | 4.4 |

One run of each. The project's tests plant theirs through a file that only debug builds read.

A test of a node that fails alone found a fault in our first attempt. While that node executed its log again it showed each old state to its readers. It now
shows nothing new until it is back where it was.

A cold start used to touch every draft, and so gave a stuck one a timer again. The site then met the bug a second time, for four seconds or more. It showed only as a test
that failed on a busy machine. Upkeep now leaves stuck drafts alone.

## What is left

- A loop that allocates has two seconds in which to use up the memory.
- A draft that cannot be sealed stays at its site until somebody copies the file or the bug is fixed.
- A bug in reading the tree, as opposed to changing it, still ends the node that meets it.
