# A directory that another node has moved into another parent can be listed as empty
Status: fixed

**How it showed.** In the review of [rename-kills-directory-that-has-moved](rename-kills-directory-that-has-moved.md), of which it is the rest. With a program standing in the directory, its new path listed nothing in 3 of 56 tries,
that program's `.` in 40, and its `..` was wrong in 44. No older build was compared, so the last two may in part be that fix's cost.
**Cause.** The node recorded the new place of an id that the kernel had meanwhile taken for removed, and gave it out again. And no new id helps a program that has the old one open.
**Fix.** Such an id is [given up for good](racing-moves-confuse-the-kernel.md). It seldom comes to that: a `rename` or `rmdir` tells the site which directory the kernel will take for removed, and if that is elsewhere by then,
the kernel is told to look the names up again. It does so only once, so the second try goes ahead in any case. A program that stands in the directory then gets `ESTALE`.
**Test.** `tests/defects/nodes/rename-kills-directory-moved-elsewhere.sh`, and `rename-kills-open-directory.sh` for the program that has it open, which fails with the first half of the fix alone.
**Cost.** `Order::Move` has another shape, and the record format a new number. A call that loses this race takes one more round of the site log.
After two such races in one call, a listing through a descriptor that was already open is empty: the kernel does not ask.
**Review.** By a tester, of the fix as it then was: Read, and ran both of its scripts once and the random moves above. It held.
