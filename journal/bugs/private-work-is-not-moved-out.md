# `restore --at` can move a folder out of a private one, with a new file in it that is still open
Status: fixed

**Found by** a whole run of the tests, once in three.
**How it showed.** A form and a folder are moved into a private one, and Kari fills them in. Going back does not carry her work into the open. What she has not touched does go back, and so does everything if her work is undone too.
**Cause.** The plan does not count a new file as later work until it has been released, which the kernel does a moment after its close. With the file kept open it showed at once, at 2057609f too. The unchanged story then held 40 times of 40 on each.
**Fix.** Before a move that takes away a barrier, the plan looks at what is shown beneath the thing, and not only at the log. It stays if any file there has bytes that the log lacks, or unsaved writes. It also stays if a file's later change is to be undone and cannot be, because the file is open, locked or incoming: the folder used to move, and that step then failed.
**Cost.** Each such move reads the folder's whole tree. What is saved between the plan and the move goes along, as it would with `mv`.
**Test.** `tests/defects/past/private-work-is-not-moved-out.sh`, and `open-private-work-is-not-moved-out.sh` beside it, which keeps the files open.
