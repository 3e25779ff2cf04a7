# A vessel's return to a large fleet

## The problem

Among 20 sites a return took 1.39 to 1.46 floors, and the vessel sent 1.6 to 1.8 times its change. A hundred sites had never been run.

## Where the time went

Every message was logged in `hawser-bench --seed 1 fleet --sites 7 --vessels 2 --files 4000 --operations 24000`. The change is 14.77 MB down and 3.35 up, and the floor 59.1 s.
With two links and short asks already, it took 81.3 s: 7.5 for content beyond the floor, 5.2 for the log, 3.9 for headers, and about 3 each for connecting and for finishing.

These are single runs on five cores of a machine at a load of 100 to 300. Trust the bytes more than the times. The rows differ in more than one change.

| Sites | Added | Content down, MB | Versions fetched | Down on the wire, MB | Upload over change | Floors |
|---|---|---|---|---|---|---|
| 20 | Nothing: ffea39cb | | | 21.60 | 1.94 | 1.59 |
| 7 | Two links, short asks. A debug build | 16.64 | 8,105 | 18.97 | 1.55 | 1.38 |
| 7 | Patience in first gear. The hub is killed | 17.36 | 8,283 | 20.13 | 1.68 | 1.66 |
| 7 | The log first. The hub is cut off | 15.68 | 4,781 | 18.35 | 1.46 | 1.44 |
| 7 | Backups as deltas. One office has 0.5 Mbit/s | | | 17.33 | 1.30 | 1.27 |
| 10 | The same, six returning, with a floor of 47 s and too few cores | | | 1.18 to 1.21 times the change | up to 1.88 | 1.55 |
| 20 | rsync, which ended with a wrong tree | | | 27.62 | 2.28 | 3.47 |

Killing the hub cost the downlink 6.0 s, and cutting it off 5.9. Going back to it afterwards cost up to 4 more, so a busy site now stays where it is.

## What was changed

- **Two links.** A new gateway opened all 19, and any busy office opened its own. The hubs' state machine now says which links a site wants, and the rest are knocked on.
- **Short asks.** Eight bytes of each hash, which the other end completes from its index. Naming versions instead would have helped only the top of a file.
- **The log first.** Each author had 500 files on their way while the log arrived, and most were then superseded. This was the largest gain.
- **Backups.** A `.bak` is a new file, so it had no base and crossed whole.
- **Gears.** A hiccup of 200 ms sent a 2 Mbit/s link to no compression at all. We took that for most of the excess in content. It was not.
- **Memory.** A node has at most four large express streams and sixteen large message streams, and an express stream rests after 30 s.
  `steady --sites 45 --seconds 20` peaked at 191 MB at the primary and 176 at another office, and had a save everywhere within 4.1 s.
- **A standstill of 87 s.** Jobs for the same bytes share one ask, but a relay went by its own job's rank, which depends on the author. So two offices could wait for each other.
  That this caused the standstill is inferred from the logs.

## A hundred sites

The first two runs never left port: the second had 61,000 links open and 55,000 close in five minutes. By reading, two things grew with the cube of the fleet. Each link that opened changed a standing,
which all peers were told, and had every `hawser wait` repeat every question to every relay. Both are now bounded, and a large lab delivers packets on several threads.

`steady --sites 100 --seconds 20` then ran through in 93 s on 32 quiet cores, with 12,500 links opening. One run each:

| | 4847194c | e2ecc207 | Target |
|---|---|---|---|
| A save everywhere, p99, s | 3.2 | 3.8 | 5 |
| A vessel sends, kB/s | 3.60 | 1.73 | 1.5, missed |
| It receives | 7.11 | 10.05, which was not traced | |
| Idle for 10 s, both ways, MB a day | 4.3 | 28, likewise | 7 |
| Peak of the primary, and of another office, MB | 382, 281 | 391, 272 | 250, missed |

- **Asks were four fifths of what a vessel sent**, at 37 bytes each. Fresh ones now go in shorthand too, and a short ask names no relay. That alone took 10 sites at 70 saves a second from 3.27 to 1.38 kB/s.
  Batches to a vessel also gather for up to 600 ms in a large fleet, which was not measured apart.
- **Memory grows by about 2 MB a link.** The primary has 206 MB of heap, 87 of small zstd streams, 26 of large ones and 43 of program. Keeping large express streams for narrow links gained an office at most 20.
  Three settings of the allocators (prompt purging, fewer arenas, no retained pages) each changed the peak by under 3%. The heap was not profiled.
- **A return among 100 sites has still not been timed.** With the offices working together, 12,000 operations took 88 s and the machine 94 GB. One site of 99 then went without its entries for the 65 s until the run
  was stopped, on an otherwise idle fleet. **That standstill was not traced**, and 29 sites did not show it. With `--offices-apart`, 70 offices had not traded their backlogs after 290 s on 32 full cores.

## Every byte of a return

`--seed 1 fleet --files 1500 --operations 12000` has a change of 7.39 MB down and 1.65 up, and a floor of 29.6 s. Single runs on a machine at a load of 100 to 200, so the seconds say little.

| MB | 4847194c, 8 sites | 4847194c, 5 sites, `--offices-apart` | The same, squeezed, with one window |
|---|---|---|---|
| Small versions fetched | 2,106 | 2,455 | 2,161 |
| Content | 7.52 | 7.92 | 7.16 |
| Log | 0.67 | 0.58 | 0.58 |
| Asks, fresh saves and control | 0.03 | 0.02 | 0.02 |
| Headers and acknowledgements | 0.46 | 0.47 | 0.42 |
| Down on the wire, over the change | 1.17 | 1.22 | **1.11** |
| Up, over the change | 1.34 | 1.30 | **1.23** |
| Seconds | 39.4 | 39.8 | 40.8, with the link not kept full |

In the first column the link idles for 4.4 s, all in dialling, shaking hands and speeding up. That is 15% of this floor and 3% of 150 s, and was left alone.

- **[Squeezing](squeezing.md#parcels-too)** alone took the vessel's own content from 1.83 to 1.65 MB.
- **One window.** Each author had 500 files on their way, so with 14 offices nearly the whole backlog was asked for at once, and superseded versions with it. A narrow link's authors now share one window.
  Why those passed the rule that the log goes first was not found.
- **Set-up.** Offices that work together send every version to every site: 150 s for 24,000 operations among 20 sites on six cores. `--offices-apart` takes 87 s for 62,000 on nine, and 78 more to join them.
  Finding that floor takes 136 s. So runs with a floor of 150 s at 2 Mbit/s were stopped at 345 s, before their end.
- **Syncthing** in a mesh of 20 had not left port after seven minutes on a loaded machine, and now has a hub. Version 2.0.15 then took 5.9 floors there, with 2.9 times the change down and 4.0 up.
  rsync took 3.2, with 1.8 and 2.1. Both ended with a wrong tree.

## What is left

[Several machines](a-hundred-sites.md) have since timed 100 sites, and [the unread note](bugs/node-without-threads-stops.md) has a likely cause.

- Among 20 sites at `--mbit 1`, with 40 to 70 nodes on six cores at a load of 130 to 300, one vessel took 1.65 floors of 135 s and sent 1.86 times its change, and six took 1.97 floors of 148 s.
  Both downlinks were mostly idle for the first 50 s. Whether that was only the load is not known.
- That run of six (seed 9302) passed its check of the backlog, and then could not read `notes/vessel4-0.txt` at one office, though all digests were equal and nothing was incoming. No logs were kept, and the check hid the error.
  The machine ran out of process ids within those minutes, which may have ended the node.
- One pacer for a site was not built. A vessel now has two senders and not nineteen.
- A vessel whose first other link is to a vessel takes 5 s to find a standby.
- One slow restart spent 17 s in opening its stores, on starved cores. Whether that or the standstill is the 19 s against 7106f08 is not known.
  Seven later restarts of 20 to 100 sites took 8 to 12 s. Of that, a lone node listens for 2.5 s, and the primary waits 6 s for an absent vessel.
