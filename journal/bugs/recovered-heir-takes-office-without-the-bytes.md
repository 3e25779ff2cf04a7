# A recovered site became the primary without the bytes of committed files
Status: fixed

**How it showed.** It was a suspicion in `tests/defects/recovery/README.md`. A site was recovered on a node that had not finished copying, and was then named the primary. The handover succeeded, and a committed file could not be read there.
**Cause.** An heir accepts when its rows show that nothing is owed. After a recovery they may claim bytes that no node has, until the leader has searched them.
**Fix.** It does not accept before that search has ended (`wan/src/log.rs`). What is missing is then owed, and fetched first.
**Test.** `tests/defects/recovery/recovered-heir-takes-office-without-the-bytes.sh` showed it before, and holds now.
**Cost.** A handover to a site that has just lost or removed a node waits for one pass over its tree.
