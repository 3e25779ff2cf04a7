# One way back

## The problem

A fleet that is older than its retention has forgotten history, so a takeover or a restore after forgetting is the normal case. We had two ways
back for a site that the log could not serve, and they did not compose. A site took commits back by stored *images* of objects, but had none for
commits that it got with a state. It adopted a state only from the primary, unsigned, and not if it had a commit that the primary lacked.

The simulator kept the two apart, and took over again whenever a fleet was merely stuck. With both mixed, 45 of 15,000 seeds failed. On real nodes a
restored former primary never rejoined, and the second takeover that the documents prescribed left two primaries.

## What was chosen

A site that must give way adopts the other's state, **with its log since they parted**. The entries that it holds and the other has not committed
become tentative again, under their old ids. Images are gone.

| Question | Options, compared on paper | Chosen |
|---|---|---|
| How work is submitted again | As new saves, from the difference between the states. That loses deletes and changes of mode, and two sites that hold the same work would both submit it. | The same entries. What the fleet has already committed, and since deleted, is known by its id, and never comes back. |
| A site that got its commits with a state has no entries to take back | Make new saves in that case. It is the usual case for a rebuilt vessel. | Send the log too. Every site then has all that follows where the fleet has truncated. It can also relay it, and a primary finds what it outdates. |
| Which site gives way | The lower term, always. A primary restored from last year would drag the fleet back to last year. The longer truncation, always: an old primary that is cut off goes on truncating, and would win by luck. | The site that lacks commits which the other has truncated; otherwise the lower term. Only a backup can lack those. [A restored primary](#a-restored-primary-gives-way) also gives way to its own past. The *office* still goes to the greatest tenure. |
| Whose state may be trusted | Only the primary's. Or anybody's, checked with the primary later: by then a forged member or retirement has done its harm. | The primary signs a hash of its state with its commits. |
| Finding the difference | Digests of ranges, which read the whole tree at both ends. A Merkle tree, with several hashes and rows for each operation. | One blind write for each bucket of 64 ids that a command touches: the commit chain. Equal stamps mean equal objects. |

The hash is a sum of 2 KiB terms, since a member could make a sum of short ones collide. It also gives the audit what it lacked: a site compares its
committed state with the primary's after every batch, whatever drafts and tentative entries it has. It costs 17 bytes a batch on the wire.

The rule for who gives way is not a total order. It ends all the same, since the primary commits again whatever it takes back, in a greater term, and so soon lacks
nothing that anybody has truncated.

**The last resort.** If each side has truncated commits that the other lacks, entries are gone for good. The site that gives way then saves what it shows as
new files, in one command. No seed reaches that, since a simulated site has one backup. Two tests do.

At first that lost the site's moves and deletes. They can be read off the two states: an arrival that the fleet has no entry for is our move, and a version that we had an entry for, and no longer have,
we have deleted, even if its tombstone is forgotten (`tree/src/local/rearrange.rs`). Attributes carry no timestamp, and the common state is gone, so nothing tells which side changed them.
Taking the narrower of the two would undo the fleet's own later changes, which is the commoner case.

So each site now notes, for each field of an object, the entry that last changed it (`tree/src/shown/edited_attrs.rs`), and repeats the fields whose entry the fleet lacks. A timestamp in the replicated
object was the other option. It would have reached sites that adopt a state too, but changes the signed hash, and so what an old operation means. The note costs a read and a write for each
`chmod`, and is not kept for times. Repeating a change that *opens* something is the danger: the fleet still has the version that the site had saved over first. So closing comes before the saves and moves,
opening after the deletes, and replaced versions are closed in between. Changes of members were never gone, since the charter keeps them. Only a site that the fleet has given its authority can log them again.

A second reader tried that with moves that depend on each other: a swap, a parent put into its child, a name that is used again, and a folder emptied and removed.
Those held. Three things did not. A move within a private project counted as one into it, so where it closed a loop with the fleet's move, both folders went to quarantine.
A file that we had moved and the fleet had deleted was gone, though any other move outlives a delete; it is now saved again. And a move out of a private
folder was repeated without the `chmod` that had made it safe; the file is now closed, as one that is saved again is. Not repeating that move would have lost it in silence.
This was tried in the simulator only.

## Figures

`hawser-bench --seed 1 transfer --files 300000 --changed 30`, with empty files. These are single runs on a shared machine with a load of over 30, so trust the bytes more than the times.

| | Before (0e48e28) | Now |
|---|---|---|
| The whole tree, by the log | 7.4 s, 1,004 kB | 6.4 s, 990 kB |
| 30 changed files, by a transfer | 4.1 s, 35 kB | 3.1 s, 85 kB |
| The whole tree, by a transfer | 34.1 s, 2,312 kB | 24.2 s, 2,394 kB |

A small transfer has more bytes than it had, since the log and the stamps go with it. Our first version took 64 s for the whole tree: it adopted as a chore, which rests half the time.
A test counts the objects that a transfer reads: fewer than three times as many for 10,000 directories as for 100. We did not measure the hash's share of replay by itself.

## Nothing ordinary holds reclaiming back

- **Clocks.** Each piece of the log had the time at which it arrived, and one from next year blocked all behind it. Our first idea was to pull such times back to the
  present. But ten seconds of a clock that is *behind* would then make all history look old, and drop it. A site now keeps a short list of marks, passes over those in the future,
  and stops at the first that is too young.
- **Drafts.** A site waited until none of its drafts hid another site's change, which in a busy office is never. It now waits for those that it has at one moment.
- **Open and locked files** are not waited for. The rules already kept a save on a forgotten version.

## The handover that never ended

The checker's seed 77002 waited 130 s for a handover, after the retention had been set to nothing. We guessed twice from reading, and both guesses were real faults, though probably not that one:

- The checker runs the command again every ten seconds, and each nomination voided the acceptance that was on its way.
- A file's last stored version could be forgotten while the file still named it. A primary then said for ever that it lacked it, and did nothing else. The simulator found that too.

Then the checker caught it again with every site's status: all at one commit, and some 130 small files that never arrived at either vessel. The fetcher lets versions that are not stored wait
while the primary's own are in the backlog. During a handover the primary calls nothing stored, so its own waited for themselves. A test of the fetcher gets 32 of 500 files without the fix.
Forgetting had nothing to do with it. Seed 77002 itself depends on timing, and passed when we ran it again with the old program, so that it had this cause is an inference.

## What the simulator found

**A million seeds have not passed.** There are [later figures](simulation.md#the-last-thirteen). Two wide runs had 43 failures in some 674,000 seeds, or one in 16,000. Most shrink to histories with no takeover, restore or forgetting.
Three needed a takeover. All three were faults of the simulator, and are fixed. Of the others that need one of those steps, these failed then: 5761911 (`Posix`, after a restore), 3445376 (below) and 5250035 (`ValidTree`, after a site is lost).
A seed takes about 140 ms, so a million cost 40 core-hours.

| Found | |
|---|---|
| A site dropped a message while it took itself for outdated, and the reason then went away | It stays outdated. |
| The queue of directory moves assumed that one origin's moves leave it in order. Adoption goes by object. | Two directories ended inside each other. The old transfer had the same fault. |
| Bytes that pass from one file to another were out of sight between two slices | Files that share bytes are adopted together. |
| A draft kept a claim that the new order had voided | |
| A save on a forgotten version took the late changes of the file's first | |

The checker found that a site which had heard of a takeover still said `committed` until it had adopted the state.

## A restored primary gives way

A primary cannot tell a restore from a restart, so it commits while it is alone, in a greater term. That term used to prevail, and every other site took its commits back. In the checker's seed 700300
a rename that was a draft in the backup thus came before 45 s of later, committed renames, and all of those were skipped. For a while the documents allowed that.

We first looked at the draft, and planned to mark such work. But the draft is only the first thing that the primary commits on an old state. The fault is in who gives way.

| Option, compared on paper | |
|---|---|
| Mark work that is sealed twice, and let it lose in the rules | Every crash would mark work too. It needs a new case for moves, forks and names, and leaves the users' new work in front. |
| Do not commit until a peer has been heard | A primary that is cut off must commit |
| The primary always gives way to its own past | A vessel that alone heard the last minute before the restore would, weeks later, have the whole fleet take those weeks back |
| The longer log prevails | A primary that is alone makes commits too, and can outnumber the one rename that matters |
| It gives way unless its log has more commits of *other* sites' entries | Built first. A review showed that one save from a stale vessel then outweighs a week of the primary's own office. |
| **It gives way unless other sites have added to its log, and that is the longer** | Chosen. A primary that has been alone always gives way, and only its own site sees `committed` taken back. Otherwise the fewer commits are taken back. |

It gives way only to a log with entries that it does not hold. Afterwards it holds those of both, so it cannot go back and forth. Where the fleet has followed it, and prevails, the earlier commits meet the later ones as any concurrent changes do.

The simulator now checks that no site gives way to a primary that has been alone. That check at once found a primary that had been restored *and* replaced, in 4 of 4,000 seeds, so the rule asks who made the log, and not who holds the office.

## A forgotten version stays in sight

A site that adopted a state lost sight of each file whose version there had been forgotten, until the new bytes came. That is hours on a vessel, and both fault tests excused it.

Keeping the version's row for that site alone looked simplest. But the rules put any change to a forgotten version on a stand-in, so a save would not have replaced what was shown, nor a delete hidden it. Each would have needed a case.
A locked file already has the same problem, and is *frozen* with the faces that it had. So being forgotten is one more cause for that, and local calls needed no change. Its rows are kept apart from those of locks, which some commands read through.

The price is that such a file also keeps its old name until its bytes arrive. If another file has taken that name meanwhile, one of the two shows as a conflict copy for that long.
And its status is `tentative` meanwhile, since nothing is left to show that it was committed.

The simulator's seed 3445376 looked like the same defect, and was not. A site acknowledged once the successor had landed, but a fork had come since, and the name was waiting for that. It now waits for both.

## Whose word it is that bytes are stored

`committed` means that the primary holds the bytes, and the log says so in entries that outlast their author's office. The checker found both directions wrong after a takeover.

| Seen | Cause | Now |
|---|---|---|
| A version was `committed` while the new primary showed an older one (seed 1700000024) | It disowned only a file's newest version. Other sites still showed the ones between. | It disowns all that it has not reached. |
| A committed version became tentative (800400, 1700000010) | A losing rival had said which bytes *it* lacked. Those entries were taken back and committed again, as the winner's word. | The primary answers an earlier one's word in the very next commit, and no batch ends between the two. |
| By reading: the same early `committed`, for as long as the new primary's backlog took to arrive | It disowned after opening its epoch, and sites stopped doubting at its first commit | It disowns first, and sites doubt until the epoch is open. |
| The simulator's seed 1425: an early `committed` at the losing rival | Its own word was tentative again, but old versions have one row for both states | Such a word changes an old version only when it commits. |
| The simulator's seeds 3200000936 and 3200053656: an early `committed` of a deleted version that only the old primary held | The new primary's own move, sealed after the delete had come, revived it. Only other sites' moves were answered at once. | Its own are answered in the very next commit too. |
| The simulator's seed 3300047422: an early `committed` of an older version, after three takeovers | A rival's save cleared the file's fallback, and the answer to it did not name that again. So the next primary did not know that it owed it. | The answer also calls the older version stored, as disowning does. |

The causes are inferred from the records, and each has a story that shows it. The simulator had missed them because it took the bytes of *any* primary for enough. It now asks the present one.
We did not make the rules void an earlier primary's word, since a tentative operation would then have another effect than its commit, and replay relies on their being the same.

Two smaller ones. A tenure now names the site that last took the office by force, so that the heir of a rival is not taken for one's own. And a restored site's `hawser wait` (1700000036) had asked a site that it later
found to be retired, and waited for ever for that site's last entries.

## What is left

The checker once showed an older version after a bundle with a newer one (seed 1700000020). Its record was not kept, and it has not come again. The same seed has since shown a slow save that came apart, which may have been the cause.

These are limits:

- A site that was restored to before it took over lacks the key, if no other site has the entry of that takeover. (If the key came back after the proof, by a handover or an earlier takeover, it used to go on waiting: seeds 3100000994 and 3100008845.) Then nobody need have it, so it raises `no-authority`, and an administrator must take over there again.
- Old versions are not in the signed hash. The rows are shared with tentative operations, so they are not a function of the commits alone.
- The primary knows its state only where a command ends. A site whose link broke in between cannot serve its state until it hears more, except to a primary, which then has to trust it.
- A stamp is never dropped, so there is a small row for each 64 ids that have ever named an object. A transfer reads all of them, and so is not quite independent of the tree.
- While two sites have a rift they trade nothing, not even the tentative work of the one that is only behind.
- A bundle cannot carry a state.
- A slice adopts one file with all its old versions, and redoes its whole queue, however long those are.
- One question is under way at a time, so a round trip carries at most 256 KiB.

## Taking repeats back, tried by somebody else

A backup caught eighteen open files, new and old, and the site was restored while cut off. Before it heard, a user appended to the repeats, saved over them, renamed, copied and closed them to others,
and kept two open across the reunion. Each of those saves was kept, the untouched repeats [were taken back](bugs/restored-site-leaves-needless-copy.md), the trees agreed, and `hawser wait` returned.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

However old, forked or restored a member is, it needs no command, unless it has been [superseded](../docs/runbooks/read-only.md). It needs a link to **any** site that is up to date, and its mount stays usable.
One accident leaves the fleet without its *authority*: a primary is restored to before it took over, and no other site has the entry that carried the key.
It rejoins like any other, but nothing is committed. It raises `no-authority`, and you take over there again. If the key comes back to it first, as by a handover, its earlier takeover is in force again.

1. The two find that their logs cannot be joined. Both raise an alarm, `forked` or `older-than-log`, and trade nothing meanwhile.
2. One gives way. That is the one that lacks commits which the other has already dropped, or a restored primary, and otherwise the one with the older primary.
3. It is sent the files and directories that differ, and the log since the two parted. If the link breaks, what has arrived is kept.
4. It checks the result against the primary's signature, and shows it. `hawser status` says `Rejoining` until then (`transferring` in JSON). While its commits may be replaced, each file's state is `unknown`.
5. All that it held besides, its own work and other sites', is tentative again, and is committed in the usual way.

A restored primary commits while it is alone, as after any restart. When it meets the others, **what it had committed before stays in front**, and only its own
new commits are taken back. The exception is when it has since committed other sites' changes too, and its log has grown longer than the
old one that it meets. A vessel that alone heard the primary's last minute, and comes home weeks later, is thus the one to give way. The two histories then meet as concurrent changes do.

Three things differ from an ordinary catch-up:

- A file whose version there has been forgotten stays as it was, name and all, until the bytes of its present one arrive. It is `tentative` meanwhile.
- A save on a forgotten version becomes a conflict copy. A save on a file that was deleted and forgotten goes to `Recovered/`. A deleted file that is moved, or kept in place of another, is saved again as a new one, with no record.
- The other sites' changes appear over a few seconds, in another order than they were made in.

A bundle cannot do this: it takes a link, or for a large tree a new [seed](../docs/operations.md).

**If both sides have dropped commits that the other lacks**, some entries are gone for good. It takes a fleet in which every site was restored,
went on for longer than the retention, and then met a backup from the life before. The site that gives way then saves again, as new files, whatever
it shows that the fleet has never had, or has deleted while this site moved it. It repeats its moves, with a conflict record where the fleet has moved the same thing, and its deletes of what the fleet
has not changed. It repeats its changes of modes, owners and extended attributes, and, if it has been the primary, its admissions, retirements and revocations.
Where that could open something that it had kept private, that is closed to all but its owner. Programs there wait while it does all this.

It does not repeat a `touch`, or a change of attributes that it got under 7106f08 or as part of another site's state. Nor does it retire a site that has been the fleet's primary,
or admit one under a name that the fleet has given to another.
