# After a broken save, a new length and a lock change the old version
Status: open

**Found by** a tester of Samba's module.
**How it showed.** A client came back, set the length, locked, unlocked and closed. The close failed, but the name had the old bytes with zeros after them.
**Tried.** Refusing at the unlock, and giving the handle up there. Neither was enough. The new length should not be staged on the old version at all.
**Test.** `tests/defects/samba/lock-gives-old-version-the-new-length.sh`.
