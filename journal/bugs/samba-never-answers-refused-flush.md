# Samba never answers a flush that has failed
Status: tried and failed

An independent test of the mount, SQLite and Samba found it. Without `streams_xattr` in the share, the client hears of the failure at once.

Cause, by Samba's source: `streams_xattr_fsync_done` fails the request with the main thread's `errno`, though a worker made the call. Samba sets that to 0 at each turn of its loop, so the request never ends,
whichever error the mount gives.

Dropping the module would drop Windows streams. Two modules that make the `fsync` themselves were tried in front of it:

| Module | Outcome |
|---|---|
| `io_uring` | The refusal is answered, but a flush of a stream fails |
| `aio_fork` | A flush of a stream fails, and the refused flush is reported as a success |

Test: `tests/defects/clients/samba-never-answers-refused-flush.sh`.
