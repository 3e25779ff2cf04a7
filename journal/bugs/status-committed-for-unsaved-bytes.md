# `status` called unsaved bytes `committed`
Status: fixed

**How it showed.** A logger's lines were on no disk, and `hawser status` said that the file was safe at the primary.
**Cause.** It did not look at staged writes.
**Fix.** It asks the site's nodes for them. See [Saving files that stay open](../open-files.md).
**Test.** `tests/defects/wrong-answers/status-committed-for-unsaved-bytes.sh`, which was written to show it at 0e48e28, and holds since 11c8d10.
**Cost.** `hawser status PATH` asks the other nodes.
**Review.** Run: from another node, six kinds of open file and their directory were all unsaved. While the logger's node was paused, `status` on another said `committed`:
it does without a node that has not answered in 1 s, since it cannot tell that from one that has died. By reading, a healthy node took 0.1 s for each file that was being
saved, so ten made it miss that second. They now share one limit; no test shows that.
