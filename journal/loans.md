# A quicker mount: loans, passes and riders

**Loans, passes and riders have been taken out.** Commit 46573afe has their code, and the rest of this entry describes it.

- Loans and passes were right only if a thread of the gate's got a processor within 0.1 s. A frozen or throttled control group, or a paused virtual machine, could then give an old name, old rights or an old end of a file, against P8. ffea39cb needed no such assumption.
- Loans also made `mkdir` fail with `ESTALE` ([the bug](bugs/racing-moves-confuse-the-kernel.md)), and mending that had taken three special cases in `node_ids.rs`.
- Passes set `O_DIRECT` on a descriptor that a program had only read from, which it can see.
- Riders let a `chmod` that had returned miss other nodes for 0.2 s, and undo a later one there, against P8. Their late releases kept a finished file held for longer.

The cost, by the counts below: a `stat` four directories down takes 11 requests again instead of 3, and a small read 3 instead of 1.2. A file of `tar x` takes six rounds instead of two.
The test of those counts went with the code. `lent-directory-outlives-its-change` and `pass-lets-old-version-through` stay, and demand the same answers, but no longer wait until something has been lent.

**The problem.** The kernel kept nothing, so each step of a path cost two requests. Every `read` stopped at the gate, which cost two more requests and three more wakings.
A file of `tar x` took six rounds. No promise was to give way.

## Figures

`hawser-bench mount --busy --files 600 --turns 1`, release builds on a quiet machine with 32 cores and one disk, three runs in turn. Seconds: the median, and the worst for Hawser.
*Before* is the commit that added the benchmark. Neither build had [the log of rows](rows-in-the-log.md) yet.

| | ext4 | bindfs | GlusterFS | Before | After | The target was |
|---|---|---|---|---|---|---|
| `tar x` | 0.03 | 0.89 | 5.5 | 7.6 (9.1) | 4.3 (5.6) | 1.8 |
| `ls -lR` | 0.01 | 0.13 | 0.08 | 0.90 (1.15) | 0.47 (0.66) | 0.13 |
| `grep -r` | 0.01 | 0.16 | 1.04 | 0.62 (0.77) | 0.65 (0.84) | 0.23 |
| `cp -a` | 0.04 | 0.94 | 5.5 | 8.9 (11.2) | 6.0 (7.8) | 1.9 |
| `rm -rf` | 0.02 | 0.17 | 0.97 | 2.0 (2.3) | 1.9 (2.5) | 0.5 |
| `git add` | 0.24 | 1.3 | 6.3 | 11.0 (11.8) | 9.7 (12.5) | 2.6 |
| `git status` | 0.01 | 0.08 | 0.43 | 0.36 (0.43) | 0.24 (0.28) | 0.15 |
| 64 MiB by 4 KiB | 0.02 | 0.08 | 0.02 | 4.9 (5.0) | 1.1 (1.3) | 0.16 |
| 256 MiB by 128 KiB | 0.04 | 0.30 | 0.06 | 1.10 (1.21) | 0.31 (0.41) | 0.17 |

**Every target was missed.** A request still took 60 to 70 µs, and a round 3 ms. Each change by itself, in counts (`load/files-take-many-requests-and-rounds.sh`):

| | Before | After |
|---|---|---|
| Loans: requests for a `stat` four directories down | 11, by the code | 3 |
| Passes: answers and messages for a small read | 3, by the code | 1.2 |
| Attributes as riders: rounds that wait for a disk, for a file of `tar x` | 5 | 2 |
| Releases as riders too | 2 | 1.05 |

Reading ahead was timed only together with passes, and polling only together with loans.

## Loans

[Taking names back](fresh-reads.md) needs a directory's lock, and a timer starts only when its asker wakes. So only directories are lent, only to a thread of the gate's at nice -20, and a wrong name is waited out (`fs/src/fuse/loans.rs`).

- The keeper is in the gate because the service's user may not enter most folders.
- A change by this node's own `restore` or `import` does not pass its kernel, so local calls wait too. Telling the two apart for `rename` would have needed the loan to follow the name. Only a removal is spared, for `rm -r`.
- **The assumption** is that the keeper runs within about 0.1 s. A visit that takes over 50 ms stops lending for 2 s. `lent-directory-outlives-its-change.sh` tries four changes, with and without a pause, also with the node on one processor beside three busy loops.
  A frozen or throttled control group, and a paused virtual machine, were not tried.

## Passes

| Option | Outcome |
|---|---|
| Watch only files whose pages the kernel has read | The first `sendfile` goes unwatched, and can send zeros during a truncation. One at a file's end reads no page at all. Not built |
| Lift the whole gate while the lease runs and no open file changes | The same for a call that is under way as a change begins, and an office always has a file changing. Not built |
| No gate on a kernel whose `sendfile` obeys `FOPEN_DIRECT_IO` | `copy_file_range` would still stop at an old end, and we had no such kernel. Not built |
| **Ignore a file once all its readers have `O_DIRECT`** | Chosen, since it is exact (`fs/src/fuse/passes.rs`) |

A pass costs more than the two reads of a small file, so **`grep -r` gains nothing**. `many-leased-reads-stop-all-reads` stays too: its reads are first reads.
Small reads cannot reach bindfs, which answers them from the kernel's pages, unless files are lent as well.

## Riders

A save carries other calls (`fs/src/open/riders.rs`). Submitting them side by side would not do, since the first to reach an idle lane goes alone.
The cost is that other nodes see a new file's wider mode, owner or times up to 0.2 s late, and that a `chmod` there in that moment counts as the earlier one.
My first version asked whether the close had been final after that had been forgotten, so no release ever rode. Only the count showed it.

## Samba

`hawser-bench mount plain hawser --files 200 --samba 10000`, in the same runs. The network had no added delay.

| | ext4 | Before | After |
|---|---|---|---|
| Open 50 MB | 0.13 | 0.19 | 0.13 (0.21) |
| Save 50 MB | 0.13 | 0.28 | 0.27 (0.33) |
| Copy 200 files in | 0.27 | 3.5 | 2.7 (3.5) |
| Copy them out | 0.28 | 0.89 | 0.93 (1.23) |
| List 10,000 files | 0.29 | 5.5 | 5.4 (6.8) |

Samba 4.17 makes about eight requests for each name that it lists, all about that file, so lending directories does not help.
`smbclient` gave up on 100,000 files because Samba gathered 8 MB of names for its first answer. The configuration now has `smb2 max trans` at 256 KiB. With that and the next section, `smb-big-directory.sh`
lists them in 21 s, against 4 s on a plain directory, on a loaded machine.

Its watchers now hear of other nodes' changes, because the gate repeats each one and the node pretends to carry it out (`fs/src/fuse/notices.rs`). Writing to `notifyd`'s socket
would have tied us to Samba's private messages. Leases are still not granted: a paused node could not break them in time.

## The cost of one request

I had blamed waking threads. A profile of that listing had over half of the node's time in its own code, mostly decoding the same rows for each request. A view now keeps what it has decoded (`site/src/view.rs`).

The kernel also wakes the thread that has slept longest, even while another polls. The commit "Serve a lone program from one thread" kept the others out of its sight. That needs a timer
and more states, and gained less than the runs differ, so it was taken out. It is worth one run on a quiet machine, where waking costs more.

Medians of three runs in turn, in seconds, with 300 files, lightly optimised builds and disks in memory, on four cores of a loaded machine:

| | `ls -lR` | `git status` | 64 MiB by 4 KiB | 10,000 names through Samba |
|---|---|---|---|---|
| *After*, as above, with the log of rows | 0.103 | 0.074 | 0.78 | 1.82 |
| Decoding once for each view | 0.080 | 0.054 | 0.24 | 1.34 |
| And one thread for a lone program | 0.070 | 0.062 | 0.24 | 1.22 |
