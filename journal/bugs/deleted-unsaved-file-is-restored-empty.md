# A file that is deleted before its first save is restored empty
Status: open

**Found by** a tester.
**How it showed.** Under a recorded load, a new file was deleted while its writer had it open, and made again. `restore --since` at another site brought back a file of 0 bytes that nobody had saved. That kept the name everywhere, and the real file became a conflict copy.
**Cause.** By reading: `unlogged_save` (`tree/src/local/last_save.rs`) logs the last state of a deleted file even if its hold has never been saved.
**Test.** `tests/defects/recorded/deleted-unsaved-file-is-restored-empty.sh`, which is expected to fail.
