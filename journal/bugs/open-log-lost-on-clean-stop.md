# A log that stayed open was lost at a clean stop
Status: fixed

**How it showed.** After 45 s and a `syncfs`, none of a logger's lines was durable, and SIGTERM discarded them all.
**Cause.** Writes were staged until `close` or `fsync`.
**Fix.** The node saves them after 20 s, and when it stops. See [Saving files that stay open](../open-files.md).
**Test.** `tests/defects/wrong-answers/open-log-lost-on-clean-stop.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `open_files::a_clean_stop_saves_them_even_when_the_whole_site_stops_node_by_node`.
**Cost.** A stop waits for those saves.
**Review.** Run: 21 open logs on a follower (locked, rotated, truncated, preallocated, with a header, named like a journal, deleted or replaced at another site), and the
three nodes stopped in turn. Every line that had been written was there afterwards. A log that is opened with both `O_APPEND` and `O_TRUNC` counts as a rewrite, and one
that gets `O_APPEND` by `fcntl` as growing, so neither reached the other site within the minute.
