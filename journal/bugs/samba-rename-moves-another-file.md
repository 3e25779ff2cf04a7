# A rename through Samba moves another file
Status: open

An independent test of the mount, SQLite and Samba found it. Samba renames by the path that it remembers, and only `unlink` guards against that.

No fix has been tried. One must still let an editor rename a newer version of its own document to a backup.

Test: `tests/defects/clients/samba-rename-moves-another-file.sh`.
