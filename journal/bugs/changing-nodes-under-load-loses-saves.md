# Growing, replacing and shrinking a site under load lost its history
Status: fixed

**How it showed.** A vessel at sea went from one node to four and back to one, while somebody saved and one node died. Versions in the history could
not be read.

**Cause.** As [newcomer-votes-before-it-has-the-bytes](newcomer-votes-before-it-has-the-bytes.md).

**Fix.** See there.

**Test.** `tests/defects/bytes/changing-nodes-under-load-loses-saves.sh` failed before, and passes now.

**Cost.** As there.
**Review.** Run with two of the new nodes killed and restarted while the site grew. Every file and version could be read. The code was not read.
