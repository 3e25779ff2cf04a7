# The log's bytes on a slow link

## While the primary is away

While both reach the primary, a vessel trades the log with that alone. Otherwise it announced its news to each of its links ten times a second, and pulled from whichever had more.

| Option | Why not, or why |
|---|---|
| Always by the hub | One more hop for every commit, and a vessel's [previews](previews.md) would need two relays to reach the offices. It saves the vessel nothing, since it has one partner either way. Not built |
| By the hub alone while the primary is away | A hub that is cut off from the other offices would cut the vessel off too, and the vessel could no longer carry entries between them |
| **By the hub, and other links repair** | Chosen: `replica/src/exchange/bond.rs`. They announce every 6 s, and pull what has not come 3 s later |

| | Before | After |
|---|---|---|
| Simulator, 60 entries in 24 s: bytes that the vessel sends | 2,610 | 479 |
| And that it gets from the office that is not its hub | 8,250 | 799 |
| `hawser-bench steady --sites 6 --pace 10 --seconds 20 --primary-away`: kB/s that the vessel sends | 3.47 | 2.12 |
| And receives | 9.02 | 5.67 |

The last two are one run each on a loaded machine, at 40 saves a second. "Before" is ffea39cb there, so other changes count too. They include the asks for content, which were not counted apart.
So the target of 1.5 kB/s at 100 saves a second is **not met**. Idle, that vessel sent 0.05 kB/s, or 4.3 MB a day, going by ten seconds. [A hundred sites](return-to-a-fleet.md#a-hundred-sites) were run later.

## The net change instead of every entry: not kept

A site that is older than the log already gets the net change, by `replica/src/transfer`. So we rolled a site back, and let it catch up from the log, or from the state after the log had been dropped.
There were 300 files of 8 bytes. These are the bytes that it received, one run each, with the link's opening.

| | kB |
|---|---|
| One save of each, by the log | 21 |
| Twenty saves of each, by the log | 274 |
| Twenty saves of each, by the state | 27 |

A superseded entry costs 44 bytes, and the state about 1.3 times the entries that are not superseded. So the state wins from two saves a file, and by ten times at twenty.
But a site that has only the state has no record of the versions in between. It could not list or restore them (P32), nor pass those entries on to another vessel.
To keep that, the log must follow anyway, and then the state is an extra. What the state could still give is an earlier tree, and previews give the urgent part of that.
