# Formats that only grow

## The problem

The data format's number went from 2 to 55, and no program read any number but its own. Converting rows would not have helped: `codec::encode` put the
version in front of every record, and entry chains, commit signatures, the state's hash and the tree's digest all cover that byte.

The byte is now a label, fixed at 41. That changes no stored byte. What remained was to let types grow, and to notice when one does anything else.

## Adding a field

Postcard marks no ends, and most stored structs lie inside others: a `Version` in a `Branch` in an `Object` in a `Record`.

| Option | Verdict |
|---|---|
| End each struct in a list of extras | An empty list is a byte, which format 55 does not have. Every hash would change once more |
| Read a missing last field as its default | Works only for the outermost struct |
| Use a spare value of an existing `bool` or `Option` as an escape | Needs such a field, and changes its type wherever it is used |
| A self-describing encoding | Needs a pass over all rows, and the old encoding for ever, to check old signatures |
| **A trailer after the record** | Chosen. One attribute on an ordinary field, at any depth |

Only the last was built. A trailer's items could have been keyed by byte offset, with no number for each field. But when an inner struct ends where its outer
one does, and gains a field later, an old item would go to the wrong one. So the key is a number, and the count of that field's occurrences.

A record with a trailer is decoded twice, since only decoding shows where the trailer begins. A header would spare that, but needs another label, and the parts
of `bulky` have none. An unknown field is refused rather than skipped: to skip it would change the record's hash.

## The snapshot

`serde-reflection` traces types that it is handed. Of some 340 that are encoded, many are private, and each crate would need a list that somebody keeps
complete. Reading the source with `syn` finds them all, and compiles none of the product. It sees only text, though. A first version took an alias called
`Stamp` in one crate for the struct of that name in another, so aliases now count only within their crate, or from `model`.

A snapshot that must be updated with every new variant would be a place for branches to conflict, and would freeze types that no release has written.
So growth passes, and is frozen once for each release.

## The kept data

`tests/kept/55/make.sh` played one story on the release build of 7106f08. A count of the operations in its logs showed that the first version of the story
had missed four kinds:

- `Absorb` needs five equal forks of one file. Five equal new files will not do.
- `Keep`, and so `Overrule`, came from deleting a conflict copy with `rm`, and not from `hawser resolve`.
- `Addresses` was there only before the log was truncated.

Nor had any store been large enough to leave its journal, so fjall's tables were not covered. The second fleet rewrites a large row until they are.
And a bundle from a fleet with a truncated log has only bytes, so one more was exported from the second fleet, to cover signed batches.

What each site must show was recorded by 7106f08 as well. The scripts also hold with every node's clock 20 years ahead: certificates do not expire, and the retention is a century.

## Upgrading a running fleet

Tried with the programs of both releases on one machine: three sites, one of them with three nodes. One run each, on a loaded machine. No script is kept, since the tests have no older program.

| Case | Outcome |
|---|---|
| Sites are upgraded one after the other, with unsent saves at each step | Links between releases are refused. Afterwards all five nodes have all 35 files |
| What the new side says | Its log named the cause, but `status` said only that links "are closed at once". It now names it too. The old side logs "it sent nonsense" |
| All nodes of a site are stopped, cleanly or by SIGKILL, and start with the new program | All agree |
| A site has nodes of both releases, and plain saves are made | All agree, which misled us at first |
| The same, with folders that are given a date, under a new leader | The old node showed another tree, then met a record that it could not read, and stayed wrong after its upgrade. So nodes of two releases now refuse each other (`PROTOCOL` in `net/src/greeting.rs`) |
| With that refusal, a site of three is upgraded node by node | The first new node serves nothing. After the second, no node does until the third is upgraded. No save that succeeded is lost |
| A node is down while folders are given a date under 7106f08, and returns after the upgrade | **It shows another tree, with wrong bytes, and raises `nodes-differ`.** The others are right. That was in two runs of three. Without `touch -d` and `cp -a` all agreed |

The last is mended below. A command in the site log must do the same in every release, and nothing checks that. The likely cause is that a folder's date is now logged
where it was not (`tree/src/shown/listing.rs`), so a node that replays the old commands numbers its entries differently. Other commands have changed too, such as `Lack`.

`hawser reset` did not cure it in that young site: the log was still whole, so the node replayed it again. A log that has been purged, as it is from 16 MiB on, gives it a snapshot instead.
So does joining as a new node, once the log has 500 entries. Only the joining was tried.

So a release's first start now purges all that the node has applied, before Raft begins, and marks the log (`sitelog/src/upgrade.rs`). Purging once the site is up would be too late, since a site that
has restarted waits for the very node that is behind. With both programs and dated folders, the node that had been down differed in two runs of two before. Afterwards it was sent a snapshot and agreed, in two of two.

That left what a node has logged and not yet applied: after a power cut about a second of commands, and another stretch on each node. A node that finds a voter further on in those
now copies its rows before it takes part (`sitelog/src/loan.rs`). Having it drop its rows and wait for Raft's snapshot would have needed no new message, but two nodes of three
would then count as having lost their disks, and the site would wait for `hawser recover`.
With the real programs, a site of three lost power amid saves and dated folders, three times under 7106f08 and once under ffea39cb. Each time two nodes copied the third, all agreed, and no save was missing.

A link's lanes for the log and for content do not wait for the introduction. So two releases may trade for a moment before they refuse each other. No harm from that was seen.
