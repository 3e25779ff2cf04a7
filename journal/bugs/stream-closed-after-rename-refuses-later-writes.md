# A stream that is closed after its file was renamed refuses later writes under the old name
Status: fixed

**Found by** a tester of the clients and connectors.
**How it showed.** A file was renamed while a client overwrote its stream, and got its name back after the close. The client's next write to the stream failed with an I/O error. This is a regression from 0.3.0.
**Cause.** From reading: the rewrite's note is made under the old name and looked for under the new one, so it stays for a week and passes for a broken save.
**Fix.** A stream's note is kept under the file's object, and not its name.
**Test.** `tests/defects/desks/stream-closed-after-rename-refuses-later-writes.sh`.
