# A merged file changed its time with no event
Status: fixed

**How it showed.** Three [new seeds](../new-seeds.md), `Events`. A node's `stat` could have kept the old time.
**Cause.** Equal files show the time of the first that is finished. Releasing one changes no face, so nothing was announced.
**Fix.** A hold that begins or ends at a shared name touches that place (`tree/src/shown/index.rs`).
**Test.** The kept histories `a-merged-file-takes-…`.
