# Another node's append gave half a rewrite the name
Status: fixed

**Found by** an independent test of a suspicion.

**How it showed.** A logger appended to files that another node was rewriting. That node was killed, and the halves had the names at every site.

**Cause.** An `fsync` ended every node's hold. A dead rewriter's half was set aside only if no other node held the file. A file that was made in place of a removed one had no rewriter until its first save.
And a half that met another node's save became a new file, with no whole version to go back to.

**Fix.** An `fsync` names its node, and leaves the holds of nodes that are half-way. A half is set aside as soon as its writer's node goes, and only that node's save gives it the name again.
A half that meets another's save stays in place, and that save becomes the copy.

**Test.** The script of this name, and `crates/fs/tests/fs/finishing.rs`.

**Cost.** One added field in a call. An `fsync` of what was added to another's unfinished file reaches other sites only with that file.
