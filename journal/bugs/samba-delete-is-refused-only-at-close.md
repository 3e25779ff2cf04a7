# A delete through a second node's Samba seems to work, and leaves the file
Status: fixed

**How it showed.** The manual admitted it. The open and the marking are granted, and the close is refused. `smbclient` prints that refusal. Windows is not known to, and was not tried.
**Cause.** Samba opens a file for deleting with `O_PATH`, as it does to read attributes. The mount first learns of the delete at the `unlink`, which is part of the close.
**Fix.** None is known in the mount. Letting the delete through would take a drawing from under its editor. The servers would have to share their table of opens, as under CTDB.
**Test.** `tests/defects/nodes/samba-delete-is-refused-only-at-close.sh`, which is expected to fail.
**Cost.** None.
