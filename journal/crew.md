# A quicker mount: one thread for the kernel's requests, and what is left

**The problem.** After [loans, passes and riders](loans.md) every target of the mount was still missed.
Unless it says otherwise, each figure here is from release builds, three nodes and disks in memory, on three cores of a machine with a load of 150 to 250.

## Where the time goes

For each of 300 files, by the node's log (`HAWSER_LOG=fuser=debug,hawser_site=trace`):

| | Requests | Rounds | The fewest rounds that keep the promises | Time spent in rounds |
|---|---|---|---|---|
| `tar x` | 16 | 2.2 | 2: the name, and the save | 67% |
| `cp -a` | 37 | 2.2 | 2 | 64% |
| `rm -rf` | 6.3 | 1.0 | 1, since a delete is durable | 78% |
| `git add` | 64 | 3.7 | 3.6: also a rename, and 0.6 directories | 65% |
| A copy in through Samba | 50 | 2.1 | 2 | 54% |
| `ls -lR` | 8.6 | 0 | | |
| `grep -r` | 9.8, of which 2 are the gate's | 0 | | |
| `git status` | 4.5 | 0 | | |
| A name in Samba's listing | 14 to 17 | 0 | | |

So no round is left to spare, and writing can gain only from a cheaper one. Reading costs requests times their price. The surprise was that `ls -lR` took 0.06 s on this loaded machine, and 0.16 to 0.23 s on a
quiet one. Probably that is because there the processors sleep, and the kernel gives each request to the one of 16 threads that has slept longest. **The crew has not been timed on a quiet machine.**

## What was changed

| Change | Its own gain |
|---|---|
| Threads that are not needed stand by, in the node and in the gate (`fs/src/crew.rs`) | None shows where no processor sleeps: `ls -lR` 69 ms before and 76 after, `grep -r` 101 and 95, four `ls -lR` at once 270 and 234 (medians of seven). With six nodes starved under `strace` and polls of 200 µs, unpacking took 2.6 to 3.1 s against 2.1 to 2.6, so polls stay at 100 µs |
| A loan is renewed when its term ends, and not 20 ms later | With it `git add` made 64 requests a file, and `cp -a` 37, against 73 and 44. The earlier runs were also slower, which spoils loans, so some of that is not its doing |
| A release waits for six rounds, from 20 to 100 ms, for a save to ride with | None where a round takes 3 ms. Where a file took 27 ms, `git add` had paid 0.9 rounds a file for releases. Ten starved copies of `files-take-many-requests-and-rounds.sh` all failed, with 1.55 to 1.9 syncs a file; 14 then held, under somewhat less load |
| A view keeps a lookup's result for the `stat` that follows, and its last path | They were 6% and 8% of the serving threads' profile under `grep -r`. Not timed alone |

The commit "Serve a lone program from one thread" had told a lone program by its thread's number, so two clients of Samba, or `cp` and the gate, brought all threads back. The crew goes by the queue instead.
Having the gate's thread poll too showed no gain, and its stops are further apart than a poll lasts.

## What was tried, and is left out

The commit "Try cached pages, no gate, and attributes for one tick" has the first three. Milliseconds, as the best and the median of five runs in turn:

| Trial | Without | With | Why not |
|---|---|---|---|
| Large files are read from the kernel's pages: 16 MiB by 4 KiB | 70, 92 | 7, 16 | Beside another node's saves, 55 of 101,885 reads mixed two versions, against none of 3,565. A read that is under way cannot be called back |
| No gate: `grep -r` | 88, 120 | 62, 67 | It bounds what any cheaper gate could gain. Small reads took 65, 80, so they no longer pay for it |
| Any program keeps a file's attributes for one tick: Samba lists 3,000 names (three runs) | 647, 761 | 494, 550 | The tick starts when the program wakes. On a paused node a starved one would get an old `fstat` through `O_PATH` |
| A [permit](excluding-nodes.md#locks-on-directories) for every program that opens a directory | | | See [its bug](bugs/programs-directory-lock-holds-on-one-node.md) |

Two more were thought through and not built.

- *Lift the gate while the kernel has no pages, and catch `sendfile` when it asks for some.* A call that has begun does not look at `O_DIRECT` again in time, so each first `sendfile`, and every `cp`, would have to be restarted by tracing.
- *Create files with no round, in a directory that is delegated to one node.* It would spare 25% of `tar x`. But once that node pauses, the others must either wait for it or miss a name that has been made.

So **reading by 4 KiB cannot come within twice bindfs** while a read gives one version: that allows 8 µs for each, and a request takes 20.

## Samba

The benchmark had no delay, ran as root, and used a fleet that minds case, in which Samba reads the directory for each new file. It now has 1 Gbit/s and 1 ms, an ordinary user, and dbench.
`hawser-bench mount plain hawser --files 100 --samba 5000 --turns 1`, once, in seconds:

| | A plain directory | Hawser |
|---|---|---|
| Open 50 MB | 0.55 | 0.59 |
| Save 50 MB | 0.54 | 0.67 |
| Copy a project out | 0.63 | 0.95 |
| Copy it in | 0.50 | 1.79 |
| dbench, for each 10 MB | 1.49 | 2.29 |
| List 5,000 names | 0.32 | 1.37 |

Copying in waits for rounds. A listing asks about each file 14 times or more, for access lists, DOS attributes and `hide unreadable`, and no setting spares one without giving a feature up.

**Leases.** With `oplocks` and `kernel oplocks` on, a client got a batch oplock, and an open on its own node broke that in 2 ms. Another node's save had not broken it after 4 s. The gate could repeat that open, but not for a node that is
paused or cut off, and a lease has no term. And the client's own first read broke it, because the kernel then opens the file for the gate. So none is granted.
