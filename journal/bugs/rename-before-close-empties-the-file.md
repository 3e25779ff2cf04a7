# Renaming a file before closing it emptied the drawing that it replaced
Status: fixed

**Found by** an independent test of the mount.

**How it showed.** A program wrote a temporary file, renamed it over a drawing, and had yet to close it. Other nodes read an empty drawing, and after a kill every site had that.

**Cause.** The rename left the staged writes on their node, and called a file of which the site had no byte a finished save.

**Fix.** A rename or exchange first saves the file's staged writes, and asks another node that holds the file to do so (`fs/src/names/staged.rs`). They are saved as unfinished.
A file of which the site has nothing is not moved yet: the rename waits until its node has saved or has been given up.

**Test.** The script of this name, `other-nodes-rename-empties-the-file`, and `crates/fs/tests/fs/finishing.rs`.

**Cost.** Such a rename takes one more round. It fails if it would replace a file and the save is refused. It waits about 10 s for a silent writer's node, and then finds the new file gone.
