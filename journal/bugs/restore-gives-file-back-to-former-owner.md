# When root restores an earlier version, the file goes back to a user from whom it has been taken
Status: fixed

**Found by** an independent test of a firm's daily work.
**How it showed.** a contractor leaves, and root gives his file to Kari. Later root goes back to an earlier version for her. It is the contractor's again. In the control the file was always Kari's.
**Cause.** `within` (`node/src/restore/mod.rs`) cut down the old version's mode, and kept its owner.
**Fix.** If the log shows that the file has been given away since, it keeps its present owner, or is root's if the version was closed to them. Set-id bits and capabilities go, as with `chown`.
Always keeping the present owner was tried first. `privacy::replacing_a_file_gives_no_right_to_its_past` showed that this gives old bytes to whoever has replaced the file.
**Test.** `tests/defects/firm/restore-gives-file-back-to-former-owner.sh`.
**Cost.** A restore across a change of owner reads the site's log.
