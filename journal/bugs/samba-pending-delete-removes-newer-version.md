# Samba's pending delete removed a version that had arrived since
Status: fixed

**How it showed.** A file was deleted while a viewer had it open. Another site's version arrived, and was deleted at every site when the viewer closed.
**Cause.** Samba carries such a delete out by name, at the last close.
**Fix.** An unlink from a client that still has a displaced version open under that name, and has not seen the present one, is meant for the old version. It succeeds and removes nothing.
**Test.** `tests/defects/saves/samba-pending-delete-removes-newer-version.sh`, which failed before and passes now.
**Cost.** Such a client must close the old version before it can delete the new one. No conflict record is left.
