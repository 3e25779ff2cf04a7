# `restore --at` can move a folder out of a private one, with a new file in it that is still open
Status: open

**Found by** a whole run of the tests, once in three.
**How it showed.** A form and a folder are moved into a private one, and Kari fills them in. Going back does not carry her work into the open. What she has not touched does go back, and so does everything if her work is undone too.
**Cause.** The plan does not count a new file as later work until it has been released, which the kernel does a moment after its close. With the file kept open it showed at once, at 2057609f too. The unchanged story then held 40 times of 40 on each.
**Fix.** None has been tried.
**Test.** `tests/defects/past/private-work-is-not-moved-out.sh`, which is expected to fail.
