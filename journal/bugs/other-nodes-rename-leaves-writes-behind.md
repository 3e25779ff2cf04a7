# A rename on another node leaves a file's last writes behind
Status: fixed

An independent test of the mount, SQLite and Samba found it. A temporary file was synced, written to again, and renamed over a drawing on another node. The drawing was then only the synced part.

Cause: neighbours were asked to save only if the file was held or empty. Writes after a sync make no hold.

Fix: a rename that replaces something also asks them if the file was not just written on the renaming node.
[A neighbour that holds nothing and fails to save](other-nodes-rename-ignores-refused-save.md) is still passed over.

Cost: such a rename takes a round trip within the site, and waits until a neighbour that has just fallen silent counts as down.

Test: `tests/defects/clients/other-nodes-rename-leaves-writes-behind.sh`.
