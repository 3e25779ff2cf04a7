# Testing conflicts and crashes on real fleets

**Problem.** The simulator proves the rules, but not that a real program's calls, through the kernel, become the
operations that the rules expect. That needs real mounts and a real cut, for over a hundred cases.

**Choices.**

- Cases share one fleet and one cut, each in its own directory, and each is still a test with its own name. A case is
  two shell scripts and the listing that every site must end with. Separate processes matter: Hawser tracks what each
  process has read, so a test that read and wrote by itself would look like a stale editor.
- The primary commits its own work at once, so swapping which site runs which script gives both commit orders.
- In the kill test each user works alone in a directory, and so knows exactly what it must hold. After a kill, the one
  unanswered call must have happened wholly or not at all. Only a new file may be there empty.

**First run.** 139 of 142 passed. The three failures were mistakes in the tests. Two waited for a courier site's own
saves, where they meant the saves that it relayed. One ran `hawser wait` while it held a saved file open, which rightly
waits. 200 kills lost none of 30,777 acknowledged steps. After cuts of 2, 7, 14 and 33 s on a 150 ms link, new work
crossed in 1.4, 1.3, 0.4 and 1.5 s. The machine was shared and busy. Confined to two cores, all 144 tests of that time
passed in 200 s.

**Can they fail?** Four bugs were planted, the first three in one build.

| Planted bug | Tests that failed |
|---|---|
| `committed` ignores whether the primary holds the bytes | 1, in `commit` |
| What a process last read is forgotten | 5, in `editors` |
| A vacated name is not matched with the file that refills it | 32, in `save_patterns` |
| `close` returns without saving, and leaves that to the release | the kill test, within 5 s |

**What they showed besides.** A cut link stays in use as a route for 20 s, though status says "not connected" after 5.
Two sites that lost the primary traded nothing for 19.7 s, and a fetch waited 23 s for a cut author while another peer
had the bytes. That costs time only.

**Not covered.** kill -9 leaves the page cache alone, so it cannot show a missing fsync. The lab's `power-loss` can.

## Three voters that were two

A test of tokens waited for three voters by waiting until no node was `catching-up`, and once went on while the newest was still listed as `down`: its token named only two
nodes. After a kill the site then had no majority, as it should not. The test now waits for two followers.
