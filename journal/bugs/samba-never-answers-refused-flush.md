# Samba never answers a flush that has failed
Status: open

An independent test of the mount, SQLite and Samba found it. Without `streams_xattr` in the share, the client hears of the failure at once.

Cause, by Samba's source: `streams_xattr_fsync_done` fails the request with the main thread's `errno`, though a worker made the call. If that is 0, the request never ends.
No fix has been tried. Dropping the module would drop Windows streams.

Test: `tests/defects/clients/samba-never-answers-refused-flush.sh`.
