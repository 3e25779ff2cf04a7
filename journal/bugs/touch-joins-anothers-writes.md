# `touch` on a file that another program was writing returned before it was durable
Status: fixed

**How it showed.** It had been suspected from reading. After a kill of the node the old time was back.
**Cause.** A new modification time joined the file's staged writes, whoever had made those, and went nowhere else.
**Fix.** It still joins them. Unless the caller's process is one of the writers, it also goes to the site at once.
**Test.** `tests/defects/saves/touch-joins-anothers-writes.sh` failed before and passes now.
**Cost.** Such a `touch` takes as long as any other.
**Review.** Run: a `touch` in the middle of a rewrite, or of a new file, showed no half of it at another site. After a kill the old version kept the name, and a rewrite that was closed kept the time and made no copy.
A full disk was not run.
