# A file stayed held after its program had closed it
Status: fixed

**How it showed.** Seed 5003765 of the simulator. A new, open file had merged with an equal one, and a stale save under that one's number parted them. Its draft was then never sealed. A node would have released it later, as a stray.
**Cause.** The hold stayed under the file's first number, and the release came under the other.
**Fix.** A save moves its node's holds on merged files to the number that it uses (`save_shown`).
**Test.** `a-stale-save-parts-an-open-file-from-its-twin.ron` failed before, and passes.
**Cost.** None known.
