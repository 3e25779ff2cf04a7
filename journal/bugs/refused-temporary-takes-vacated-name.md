# On a full disk, a temporary file whose second part was refused can take the name of a file that was just removed
Status: open

**Found by** an independent test of the mount and Samba.
**How it showed.** A program writes a temporary file's header and closes it, then opens it again and writes the body. The disk fills. It removes the drawing and renames the temporary file to that name, which succeeds though the body cannot be saved. The drawing is then the header alone. In the control it writes both parts through one open, and the rename is refused.
**Cause,** by reading. crates/fs/src/names/staged.rs, `bring_bytes_along`: any file with a saved part passes for a log that is being rotated.
**Fix.** None has been tried.
**Test.** `tests/defects/clients/refused-temporary-takes-vacated-name.sh`, which is expected to fail.
