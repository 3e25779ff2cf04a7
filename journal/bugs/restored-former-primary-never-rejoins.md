# A restored former primary never rejoined
Status: fixed

**How it showed.** Its entries were refused as out of order, for ever, and no save crossed.
**Cause.** The two ways back for a site, taking commits back and adopting a state, did not compose.
**Fix.** There is one. See [One way back](../rejoining.md).
**Test.** `tests/defects/rejoining/restored-former-primary-never-rejoins.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `rejoining::a_former_primary_that_is_restored_from_before_the_log_rejoins_by_way_of_any_site`.
**Cost.** Stored rows and messages changed shape. A small transfer has more bytes, and each batch 17 more.
**Review.** Run: a former primary of three nodes rejoined by way of a third site only, over a flapping link, with a node killed and an open log and a WAL database in use.
Also a restored heir that was killed while it rejoined, and the former primary and a vessel restored together. Each fleet settled with one primary and every save, row and
line, and the deleted file stayed deleted.
