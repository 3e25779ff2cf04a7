# Closing a folder does not guard a file that is already open in it
Status: open

**Found by** a tester.
**How it showed.** Kari opened a letter, closed her folder, and then wrote a secret. Ola had moved the letter into the open at sea, and that arrived before her save. He read it at both sites. It is a relative of [K61](../private-work.md).
**Cause.** A save brings along only the guards that were lacking at the open (`fs/src/open/opening.rs`). The folder had no barrier then.
**Test.** `tests/defects/recorded/folder-closed-above-open-file-guards-nothing.sh`, which is expected to fail.
