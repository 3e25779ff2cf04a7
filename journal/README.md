# Journal

One file for each decision: the problem, what was tried, the numbers, and what failed. An entry tells how things were when it was written; [the manual](../README.md#documents) tells how they are.
[bugs](bugs/README.md) has a file for each bug. [unfinished](unfinished/README.md) has the work that has not landed.

## The problem

- [The main job, and the number that measures it](main-job.md)
- [What we took from Bayou, Coda and Ficus](bayou-coda-ficus.md)
- [The real voyage, and its benchmark](voyage.md)
- [Where the time goes in a long catch-up](where-the-time-goes.md)
- [What a replay costs after and beneath execution](beneath-execution.md)
- [Superseded versions at sea](superseded-versions.md)
- [Why the import had become twice as slow](import-and-order.md)
- [The baseline](baseline.md)
- [The figures of the first releases](first-figures.md)
- [The figures of 0.2, beside earlier versions](figures-of-0.2.md)
- [What the fixes since 0e48e28 cost](costs.md)
- [Every timing against 7106f08, 96617ca and other systems](against-7106f08.md)

## Conflicts and saves

- [The conflict rules](conflict-rules.md)
- [A report costs what it prints](kept-reports.md)
- [What proves a reading](proof-of-reading.md)
- [Two members of a group make the same folder](group-folders.md)
- [What shows while bytes are on their way](arrivals.md), which replaces the mechanism of [keeping the old revision](revisions.md)
- [Appending at two sites](appending-at-two-sites.md)
- [An attribute holds a set of values](sets-of-values.md)
- [A save claims its name; it does not move the other versions away](claims.md)
- [Drafts: how a save by replacement becomes one version](drafts.md)
- [When an open file is finished](finishing.md)
- [The last halves](halves.md)
- [Which renames are saves](identity.md)
- [One rule for unread work](unread-work.md)
- [Records of unread work that last](lasting-records.md)
- [Whose two seconds](stopwatch.md)
- [Resolving a conflict saves what it keeps](resolving.md)
- [No outcome widens access](private-work.md)
- [Saves whose file is no longer shown](saves-without-a-file.md)
- [A limit on depth](depth.md)
- [Merging large folders without stopping the site](large-merges.md)
- [Renames that hold whole, and backups that are new files](whole-renames.md)
- [Names: case, length, and the bare mount point](names.md)

## Logs and sites

- [Rollback and replay](replay.md)
- [Redoing less of a long queue](bounded-replay.md)
- [A budget of steps for each command](budgets.md)
- [Replay on several threads](parallel-replay.md)
- [Landing and replay beyond one thread](landing.md)
- [A long log in port: slices by time, and landing once](long-log.md)
- [Dropping history](reclaiming.md)
- [One way back](rejoining.md)
- [Changing the primary, and taking commits back](succession.md)
- [One history for each site](foundings.md)
- [Three rules for old disks](old-disks.md)
- [Commits, credits, locks and repeats](commits-and-credits.md)
- [A version stays alive until its replacement is shown](versions-stay-alive.md)
- [A version that nobody wrote is still its original](carried-versions.md)
- [New seeds after the last replacements](new-seeds.md)
- [When a site loses the only copy of a save](lost-saves.md)
- [A version whose bytes nobody has is missing, and is never given up](missing-versions.md)
- [Seeding a site](seeding.md)
- [Bundles](bundles.md)
- [Backups](backups.md)
- [Where a backup goes, and pruning](backup-places.md)
- [Pruning by reading](pruning-by-reading.md)
- [The files that a start trusts](trusted-files.md)
- [Who may speak for a site](trust.md)
- [What a thief's entries may do](void-entries.md)
- [Formats that only grow](formats.md)
- [Converting format 2](converting.md)
- [Levels: two releases in one fleet](levels.md)
- [Moving five cures to level 6](level-6.md)

## Links

- [Noticing a link come and go, cheaply](links.md)
- [Filling a long, lossy link](pacing.md)
- [Names, and paths that are narrow, rationed or long](bad-networks.md)
- [The log on the wire](log-on-the-wire.md)
- [What a link costs while it has little to do](idle-links.md)
- [Sending only what changed](deltas.md)
- [Seeing through compressed formats](expanding.md)
- [Keeping a fast link full](content-pipeline.md)
- [Three nodes in port](port.md)
- [People's calls during a fast catch-up](giving-way.md)
- [Sending them as patches](patches.md)
- [Compressing patches harder than zstd](squeezing.md)
- [Which bytes go first, and by which way](content-order-and-relaying.md)
- [Hubs, and a tree among the offices](hubs.md)
- [A vessel's return to a large fleet](return-to-a-fleet.md)
- [A hundred sites, on several machines](a-hundred-sites.md)
- [What is fresh, and what comes first in a long backlog](fresh-saves.md)
- [Previews, by which a fresh save passed a long log, and why they went](previews.md)
- [Why the first saves after link-up waited](first-saves-after-link-up.md)
- [One pacer for a site's link: tried, and not kept](one-pacer.md)
- [The log's bytes on a slow link](log-on-a-slow-link.md)
- [Where a catch-up's bytes go](catch-up-bytes.md)
- [A metered link](metered-links.md)

## Inside a site

- [The site log on openraft](site-log.md)
- [The restart rule: who may vote after a restart](restart-rule.md)
- [A blackout at sea: restarting without one node](blackout.md)
- [Losing a node: what the others feel](failover.md)
- [Power loss on separate machines](power-loss.md)
- [Three nodes on three machines](separate-machines.md)
- [One bad command costs one command](poison-commands.md)
- [Bytes inside a site](bytes-in-a-site.md)
- [What a small save costs](small-saves.md)
- [Cheaper rounds, slices by time, and a node that is behind](rounds.md)
- [A site log of changed rows](rows-in-the-log.md)
- [A crowd's saves, a lone save, and a minute away](crowds.md)
- [A working month of the whole firm, and what fills a node's memory](working-month.md)
- [What is in the tail of a save](stalls.md)

## Storage

- [The metadata store](metadata-store.md)
- [The content store: a tree of chunks for each file, in packs](content-store.md)
- ["Has the bytes" needs proof](proof.md)
- [Content in an S3 cluster](content-in-s3.md)
- [Who may delete from a bucket](bucket-owner.md)
- [Large files at the speed of the disk](large-files.md)
- [Thirty million files](thirty-million.md)
- [A full disk](full-disk.md)
- [History is not free space](history-guarantee.md)
- [What deletes bytes, and what says that they are lacking](deleting.md)
- [Old bytes, and scrubbing](old-bytes-and-scrub.md)
- [Looking after 40 TB](forty-terabytes.md)

## The mount

- [The FUSE library, and what a signal does](fuse-library.md)
- [Fresh reads across a site's nodes](fresh-reads.md)
- [A quicker mount: loans, passes and riders](loans.md)
- [A quicker mount: one thread for the kernel's requests, and what is left](crew.md)
- [What the kernel does not tell the node: `sync`, unfit machines and mappings](kernel.md)
- [Hooks in the kernel, and the last of the mappings](hooks.md)
- [Zeros on Linux before 6.6](older-kernels.md)
- [Node ids for directories that change behind the kernel's back](node-ids.md)
- [Staging writes, and when other sites may see them](staging.md)
- [Saving files that stay open](open-files.md)
- [File locks across a site's nodes](locks.md)
- [The rounds of an SQLite commit](rounds-of-a-commit.md)
- [Locks, databases and other sites](locks-and-other-sites.md)
- [A site's nodes exclude each other](excluding-nodes.md)
- [Stock Samba on the mount](samba.md)
- [A module in Samba](samba-module.md)
- [What a Samba client has asked for, and what Samba does on the way](samba-requests.md)

## Commands and the console

- [Back to a time](back-to-a-time.md)
- [Previous Versions](previous-versions.md)
- [Open elsewhere](open-elsewhere.md)
- [History and status, without a cost to each file](history-and-status.md)
- [Reports say what they do not know](answers-about-state.md)
- [Import and restore carry a thing over exactly, or say so](import-and-restore.md)
- [Importing from a directory that others can change](import-walk.md)
- [Following a server that stays in use](mirror.md)
- [Commands that check their result](checked-commands.md)
- [Serving the mount through NFS](nfs.md)
- [The console](console.md)
- [The console acts on what it showed](console-twelve-faults.md)
- [The console's key, and who else can hold its port](console-key.md)
- [Who may reach the console, and how the service gets a low port](ports.md)
- [What a void entry, a set-id bit and an import may reach, and what no system can keep out](trust.md)
- [Seven mends to rights, clocks and ports, and what a tester found in them](rights.md)
- [Seven mends to rights, clocks and ports: what has been run](rights.md)
- [Parity in the packs of a lone node](parity.md)
- [Three known issues that are not inherent, and what each would take](remaining-losses.md)
- [How little privilege the service needs](service.md)
- [Usage and quotas, at no cost to a save](usage-and-quotas.md)

## Testing

- [The promises at ffea39cb](promises-at-ffea39cb.md), and [the verdicts on them](verdicts.md)
- [The bugs that ffea39cb admitted](bugs-at-ffea39cb.md), and [what has become of each](outcomes.md)
- [Simulation: what it found, and whether it can fail](simulation.md)
- [The promise checker](promise-checker.md)
- [The bugs of a7fbd9a3, by rank](bugs-at-a7fbd9a3.md), [those that it admitted](admitted-at-a7fbd9a3.md), and their roots [in the mount](roots-mount.md) and [in the core](roots-core.md)
- [Can the promise checker fail?](planted-bugs.md)
- [The audit's rounds](audit.md)
- [What the fault tests excuse or avoid](excuses.md)
- [Testing conflicts and crashes on real fleets](fleet-tests.md)
- [Shaping links in user space](lab-shaping.md)
- [What the lab's links lacked](lab-links.md)
- [A fresh machine](fresh-machine.md)
- [Room is granted at the write](grants.md)
- [A database's log names its version](database-logs.md)
- [Where the tests' time went](test-time.md)
- [A test run that can be trusted](dependable-runs.md)
- [A run that does not depend on its machine](isolated-runs.md)
- [What new testers found](testers.md)
- [Reading the architecture as a newcomer](reading-the-architecture.md)
- [Changes to what tests demand, since db3f671](test-changes.md)
- [What the documents admitted at 0e48e28](admitted.md)
