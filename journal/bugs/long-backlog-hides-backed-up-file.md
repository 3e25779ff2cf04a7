# While hundreds of files are incoming, a site shows neither a file nor the backup that it has become
Status: fixed

**How it showed.** By reading: [the earlier fix](replaced-save-is-out-of-sight.md) looked for the backup among the first 256 incoming files only. With a thousand, the test showed neither.
**Cause.** A delete does not name its backup. If a new order gives it effect later than the backup came, nothing led from one to the other.
**Fix.** An index by entry and bytes (`tree/src/shown/backups.rs`), in place of the search. It has only files that show nothing yet, and whose entry also deletes something or is not known, as after a transfer.
An index of all incoming files would have cost two more rows for each, and a whole search would stall a site for seconds.
**Test.** `a_file_stands_in_for_a_backup_that_came_earlier_among_a_thousand_incoming_files` in the simulator's `scale.rs`.
**Cost.** A backup that was already incoming when its site was upgraded is not in the index.
