# A new node was a follower without what was saved during its copy
Status: fixed

**How it showed.** A file was saved while a site's only server was being replaced. Once the old one was removed, it gave `EIO`.

**Cause.** Until the promotion a save needed no copy on the newcomer, and its one sweep had passed.

**Fix.** See [newcomer-votes-before-it-has-the-bytes](newcomer-votes-before-it-has-the-bytes.md).

A node without a vote is no longer sent the pieces of a file that is being written. On a slow network they queued up beside its own pulls, and
the promotion, which now waits for that file, took 67 s and three times the bytes. It takes 27 s.

**Test.** `tests/defects/recovery/new-node-follows-before-it-has-the-files.sh` failed before, and passes now. Also
`a_new_node_votes_only_with_what_was_saved_while_it_filled`, `a_new_node_votes_only_with_what_was_secured_and_is_not_yet_named`.

**Cost.** As there.

**Review.** An independent review replaced a lone node on a slow network, under saves, with an early removal and two power cuts of the newcomer. Every save and the history were kept.
