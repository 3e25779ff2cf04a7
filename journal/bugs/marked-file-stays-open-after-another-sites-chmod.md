# A marked file stays open after another site has closed its file
Status: fixed

**Found by** reading, beside `marked-file-stays-behind-after-move`. 0ec16ca0 has no second file.
**Cause.** Only the calls at the holder's site were repeated on the marked file. Another site's `chmod` or move is an operation on the held file alone, and the draft masks it.
The marked file also keeps bytes that have since been written over, which an opened folder or a set-id bit then reached.
**Fix.** It has mode 600, no access list and no privileges, so nothing needs repeating. It belongs to the file's owner, and not to the writer, who may have had no right to read.
The price is that colleagues at other sites cannot read a recording until it is finished. The open file itself keeps its rights at its own site until then, as at 0ec16ca0, and `hawser wait` there waits for that.
**Test.** `tests/defects/access/marked-file-stays-open-after-another-sites-chmod.sh`, and `shared_bytes_are_for_their_owner_alone` in the simulator.
