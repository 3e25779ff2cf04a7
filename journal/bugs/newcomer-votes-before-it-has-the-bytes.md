# A new node voted before it had the files
Status: fixed

**How it showed.** An office grew to three nodes while somebody read a large file. All were followers, the first disk died, and the file was gone.

**Cause.** A change of voters carried the log over to the new majority, and not the bytes. A newcomer voted after one sweep, which took what was on
its way for held, and covered nothing that was saved behind it. A removal looked at no bytes at all.

**Fix.** Every change of voters goes through `site/src/voters.rs`. The new voters are proposed in the site log, and from then on a save needs a
majority of them too. Each then fetches what any node has secured and not yet named, sweeps one view of the tree with its history, mends known damage,
and syncs. Raft makes the change only when a majority of them has. A node that will be the only one also reads all that it stores first. A save that
the proposed voters cannot take withdraws the proposal. A store that fails no longer answers that it lacks a blob. A node that is down is not asked
what it has secured; if it comes back and names that, it holds the bytes itself, and the others fetch them within a second or two.

**Test.** `tests/defects/bytes/newcomer-votes-before-it-has-the-bytes.sh` failed before, and passes now. Also the tests in
`site/tests/site/voters.rs`.

**Cost.** A change of voters takes a walk of the tree on each node. Meanwhile a save may wait for the new node: 2 s if that dies, 30 s at most if it
is slow. A change is refused while too many of the other disks are full. After a recovery the other survivors vote again only by the same steps. The
data format and the calls between nodes change.

**Review.** An independent review replaced a lone node on a slow network, under saves, with an early removal and two power cuts of the newcomer. Every save and the history were kept.
