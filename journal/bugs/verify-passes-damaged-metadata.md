# `verify` passes damage to the metadata's list of tables
Status: fixed

**Found by** an independent test of the service.
**How it showed.** One bit goes bad in the file that lists the metadata's tables. `hawser verify` says "Every file is sound", and there is no alarm. So the vessel sails, and the crew saves on. At the next restart the node refuses to start, because its metadata is damaged. Its one advice is `hawser reset`, which gives up every save that has not left. Had `verify` reported it, the manual's advice, to let `wait` return or copy the files out before stopping, would have kept them.
**Cause,** by reading. `check_table` in crates/store checks only the tables of the rows' own keyspace. It reads neither their manifest, nor the other keyspace, nor `current`. A young node hides this, since it can still execute its whole site log again. So this script first writes enough for that log to be truncated.
**Fix.** The scrub also checks `current`, `version`, `lock`, both keyspaces' manifests, the engine's own tables, and that there is a journal. It reads them, the tables and the site log past the kernel's cache.
**Test.** `tests/defects/service/verify-passes-damaged-metadata.sh`, and `checking_finds_damage_to_each_small_file_that_a_start_needs`.
**Cost.** The check knows the layout of fjall's manifest, and its unit test fails if that changes.
