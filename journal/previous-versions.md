# Previous Versions

Somebody who had only the Windows share saw no history and no status.

## Reading the past

[`restore --at`](back-to-a-time.md) reads the log for each request. Windows looks one file up at every listed time, and a fleet's log has ten million operations, so that could not serve. Nor could an index of all changes, at 200 bytes each.
But the rows already say when each version was saved and each thing deleted. So only moves and changes of attributes are indexed, in memory, from the first look on. Nothing is stored, and a save costs no more.
The random histories that check `restore --at` now check this view too. It was right on each of 24 seeds.

Samba lists one set of times for the whole share. A folder of times in every directory would give each its own, but would take a name everywhere. Instead any second can be looked up, and each user's
list has the seconds before their own last changes.

## Figures

On a machine with a load of over 200, so only the ratios count. Seconds:

| | Each lookup on a thread for blocking work | In place, and the kernel keeps attributes for a second | The present |
|---|---|---|---|
| `ls -l` of 1,000 files | 3.5 | 2.4 | 0.15 |
| The same through Samba | 17 | 5.7 | under 1 |
| Names of 100,000 files, which neither change touches | 5.9 | 2.8 | 0.12 |

So browsing the past is some twenty times slower than the present. Names in it are still not lent to the kernel, since each lookup checks today's rights. Reading 200 MB took 0.35 s. The first look at a log of millions of entries has not been timed.

`shadow_copy2` has Samba 4.17 open a path a folder at a time, and not by one `openat2`. To list and fetch 100 files one folder down it made 13,085 system calls, against 12,485. In six pairs of timings it was slower in four, by less than the runs differed.

## What went wrong

- We took it that Samba would pass a whole path on to the snapshot. 4.17 walks the folders in the present, and only the last name in the past (its bug 15544). The way round it is that the times have names of our own, which
  a client can browse as plain folders, and not Samba's `@GMT-`, which it would take for a request.
- `smbclient`'s `allinfo` now prints an error for each time at which the file did not exist, and three tests took that for a failure.
