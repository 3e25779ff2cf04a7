# When root restores an earlier version, the file goes back to a user from whom it has been taken
Status: open

**Found by** an independent test of a firm's daily work.
**How it showed.** a contractor leaves, and root gives his file to Kari. Later root goes back to an earlier version for her. It is the contractor's again. In the control the file was always Kari's.
**Cause,** by reading. node/src/restore/mod.rs, `within`, cuts only the mode of the old attributes and keeps their owner, about whom Attrs::admits_all_of does not ask.
**Fix.** None has been tried.
**Test.** `tests/defects/firm/restore-gives-file-back-to-former-owner.sh`, which is expected to fail.
