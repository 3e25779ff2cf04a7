# A mirror shows a folder's owner what was deleted before they could reach it
Status: fixed

Found by an independent test of the fixes to the commands. A folder was moved out of a closed one, and its owner read a deleted file during the pass.

Cause: `close_for_move` took away only the group's and the others' rights.

Fix: if a directory that is left kept the owner out, the thing belongs to whoever imports until it is opened. As in `merge_attrs`, an owner is taken to be in the thing's group. One whose rights have changed in the tree too keeps its owner, since no pass opens it again.

Test: `tests/defects/commands/mirror-moves-secrets-to-folders-owner.sh`.
