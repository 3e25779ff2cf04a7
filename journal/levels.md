# Levels: two releases in one fleet

## The problem

Releases [refused each other](formats.md#upgrading-a-running-fleet), so a site had to stop as a whole, and a vessel was cut off until somebody aboard upgraded it.

## Choices

Only what was chosen was built.

| Question | Chosen | Instead of |
|---|---|---|
| How many numbers | One level for rows, operations and messages | One for each protocol, and a site's own for its rows. That would let a site use a new row sooner, but then it could not go back while others can |
| Who raises it | An administrator | The primary by itself, which would end the way back the moment that the last node restarts |
| Who speaks for a site | Its leader, from the greetings of its nodes. One that it has not heard runs what it did | Each node in the site log, which needs another order and another row |
| Where a site's word is kept | In the charter | Beside it, like addresses. A primary that had adopted a state could then never raise the level |
| An old node on newer rows | It exits | Serving: it would panic on the first row that it cannot decode, or worse, not |

The level takes effect when its entry is held, and a site refuses that entry if its oldest node does not know it. Whatever uses the level comes later in the log, so that one refusal is enough.
The introduction refuses too, which gives the reason even when a batch cannot be decoded.

The content lane now waits for a peer's first introduction, since an old release that misread an offer could vote a version lost. Later links to that peer do not wait.
The log's lane never does: it is signed, and waiting would cost a round trip.

## The proof

`scripts/build-next` edits a copy of the source, so the product has no switch for tests. Its release adds a field to the tree's header, an operation with its own rule, and a message after both greetings.
The first version rebuilt 159 crates, in 7 processor minutes: leaving the simulator out gave one dependency of every macro other settings. It now compiles only the workspace, unoptimised, in about two.
Its operation was at first a new variant, and every new `match` on that type then broke the build. It is now a value that no release has written.

`fleet-upgrades-node-by-node.sh` has both programs in one site and in one fleet, goes back in time and too late, and asks every node with the older command line.

The audit's `--upgrades --seed 4701 --seconds 180` held, in its one run: 55,465 calls, 22 stops, 36 other faults and a takeover among them, and all seven nodes at the new level when the faults ended.
`tests/releases/from-7106f08.sh` held in all six orders. The first `make release-check` found that `cargo install` did not compile: a feature of `nix` came only from a test tool. It passed as a whole at 1f88defe.

## What is left

- Nothing checks that a real change waits for its level. From the next release on, that script should also be run with the last release as the old program.
- A node that goes back in the quarter second before the primary raises the level is not noticed in time, and exits.
- A bundle is refused by a site that does not know its level, but only as unreadable if it has a new operation.
- What is shown ahead of the log may pass the entry that raises the level. Whatever a level adds to an object must therefore not be offered to a link of a lower one.
