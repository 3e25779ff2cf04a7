# A crash undoes a synced delete if its successor was open already, or is durable in part
Status: open

**Found by** trying variants of [the synced delete](crash-undoes-confirmed-delete.md).
**How it showed.** A job deleted a file, opened the next under its name, and synced the directory. After a crash the old file was back.
**Cause.** The successor's hold does not know of the sync, so `set_aside_rewrite` gives the name back.
**Fix.** None has been run. The hold could carry a mark that its predecessor's leaving was synced, and then fare as a new file's does.
**Test.** `tests/defects/saves/crash-undoes-synced-removals.sh`, which is expected to fail.
