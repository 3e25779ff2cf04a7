# A metered link

**Problem.** There was only `--max-rate`, set aboard with a restart, and nobody could explain a satellite bill.

| Question | Chosen | Not built, and why |
|---|---|---|
| How do rules travel? | In the log, at level 3. They hold as soon as they are held, and the latest on each subject wins | One record for a link: a budget set ashore would undo "unmetered" set aboard. A message: lost on a vessel that is away |
| What does a pause stop? | Content only | The whole link: nothing would show as incoming, and the pause could not be lifted |
| Where? | The fetcher passes the site over as if it were away, and the supplier keeps the asks that it has | Only not asking: 64 MB a class may have been asked for already. Reopening the link: it costs handshakes, and makes fresh saves a backlog |
| Who knows that a budget is used? | The site, which tells each peer on the lane for wants | The log, where it would wait behind a backlog |
| Whose bytes were sent? | The receiver's receipt, at most every 5 s and for at least 32 KiB | An index from hashes to files, which every save would pay for. Asking all sites at each report |
| Where is the ledger? | A row of the site log, written at most every 10 s | Each node's disk: a new gateway would begin the month's budget again |
| What goes first? | The class of what is lately used, with weight 8 against the backlog's 4 | The urgent class, which would make `fetch` wait |

A new fleet would have begun at level 2, with no quotas until `raise-level`. So its genesis now names its founder's highest level.

## What the first runs showed

These are from `tests/defects/wishes/metered-link.sh`, on unshaped links and a loaded machine.

- The meter is read four times a second, in which a fast link carries tens of megabytes. So near the end the rate is capped to what would last 2 s. A budget of 2 MB then stopped a file of 12 MB at 2.2 MB.
- The vessel sent 9.0 MB for 5 MB of saves. Its link was fast, so it had no hub, and both offices fetched from it. A link with a budget now passes for one of 2 Mbit/s. That has a unit test, and the bytes were not measured again.
- Of 15 MB in one month, 4 MB had a folder. The rest were answers to asks from before the budget ran out, which came before their job had been taken up again. They now count.

A file that waits is missing everywhere else, and each site would ask for it again and again. The walk allows 100 misses a second, which could be 10 GB a month on another vessel's link.
So over a dear link such a file is sought only once the primary has it. That was reckoned, not measured.

**Without rules** the fetcher pays one item in a list for each blob, a look at each folder once a second, the receipts and the ledger's row. No catch-up was timed for that.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

Each option replaces only its own earlier setting, and `none` takes that away. `--cap`, `--first` and `--wait` may be repeated, up to 32 times. A folder goes by its path, so set it
again after a rename. A file that is renamed out of a rule may wait ten minutes more. Sizes are as `20 GB` or `1.5TiB`, and rates as `2 Mbit/s`, `2Mbps` or `250 kB/s`.
Hours may also be `0800-1800` or `8am-6pm`.

**The log always crosses**, so a pause can be lifted from shore, and the log can take a link beyond its budget. What waits is shown as incoming, and `status` says why.
A save that waits aboard is only there until it has crossed, and `hawser wait` waits for it. Between two vessels, a save made under a budget waits until the primary has it.

The totals leave out the attempts to open a link, and a restart may forget the last 10 s or 256 kB. The parts of folders and users are estimates, and go by a path's first two names.
If the site does not answer, the figures are those that it last gave to this node.
