# An exchange published bytes that had been written over in private
Status: fixed

**How it showed.** A private file had unsaved writes on another node. It was exchanged with a public one, which was named first, and anybody could read its old bytes.
**Cause.** A rename had [rewrites saved](opening-a-folder-outruns-unsent-writes.md) only for its first name. In an exchange the second moves too.
**Fix.** An exchange does so for both (`save_before_moving`).
**Test.** `tests/defects/access/exchange-outruns-unsent-writes.sh` failed before and passes now.
**Cost.** As for a rename.
**Review.** Run with two directories exchanged, the file two levels down, and with the writer's node paused. Another user got none of the old bytes, at either site.
