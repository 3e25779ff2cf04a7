# After a broken save, a new length and a lock change the old version
Status: fixed

**Found by** a tester of Samba's module.
**How it showed.** A client came back, set the length, locked, unlocked and closed. The close failed, but the name had the old bytes with zeros after them.
**Tried.** Refusing at the unlock, and giving the handle up there. Neither was enough.
**Cause.** Only Samba's code knew of the doubt. To the state machine the new length was a record, which an unlock, a partner or another handle's flush makes stay.
**Fix.** The machine is told (`Event::Doubt`), and lets nothing finish those writes. The unlock needs no hook.
Not to stage the length at all would give the client a wrong size, and to refuse it would stop a program that sets the length before it writes all.
**Test.** `tests/defects/samba/lock-gives-old-version-the-new-length.sh`, `others-finish-the-new-length-of-a-broken-save.sh`, and `crates/file_state/tests/doubt.rs`.
