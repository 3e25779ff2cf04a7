# A truncation wiped what other nodes had saved after it
Status: fixed

**How it showed.** A job opened its log with `O_TRUNC`. Ten lines that other nodes then appended, each with `fsync`, were gone when it closed the log.
**Cause.** A truncation is staged, and was applied to whatever the file held at its save.
**Fix.** The stage remembers the file as the truncation found it, and the site records how each file was last saved (`LastSaves`). At the save
(`fs/src/truncation.rs`), what was only appended meanwhile goes to the end. After another node's rewrite, a truncation that is bare or followed only by
appends is dropped; of two whole rewrites the last still wins. Anything else stays as a conflict copy. An `ftruncate` that makes a file no shorter cuts nothing.
Saving each truncation at once would be exact, but other nodes would then read empty files, and two rewrites could mix.
At first that record stayed behind when a file was renamed over another, which looked like a save by another node. The comparison with a local disk
(`reference.rs`) found the needless copy, and the record now follows the inode.
**Test.** `tests/defects/saves/earlier-truncation-wipes-later-saves.sh`, which failed before and passes now; `truncation::*` in `crates/fs/tests`.
**Cost.** One site can now make a conflict copy by itself, when one node truncates while another patches. A rewrite that another node's save overtakes is
built again. Stored rows and the site log's commands changed shape.
**Review.** An independent review tried bare and partial truncations against rewrites, appends and seeks to the end, new and empty files, and two truncations at once: nothing was lost. A staged hole punch, like any staged write, still lands on top of what another node has saved there meanwhile.
