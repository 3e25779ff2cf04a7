# A rename keeps a file in the open that has left a closed folder
Status: open

**Found by** a tester.
**How it showed.** Kari had a file open in her closed folder when Ola's move of it arrived from sea. Per, at her site, renamed it or its folder there. Her save then stayed in the open, at every site. It is a relative of [K61](../private-work.md).
**Cause.** `is_overdue` (`tree/src/shown/guard.rs`) asks whether the latest move was made by another site, and not whether any move since the open has left the barriers unpassed.
**Test.** `tests/defects/recorded/rename-keeps-escaped-file-in-the-open.sh`, which is expected to fail.
