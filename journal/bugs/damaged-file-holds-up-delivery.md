# One damaged file on an old disk kept all of its saves from being delivered
Status: fixed

**How it showed.** In the review of [superseded-site-confirms-saves](superseded-site-confirms-saves.md). The alarm said so, and the sound files had to be rescued by hand.
**Cause.** Any error in reading a blob ended the attempt, and the next one met the same blob.
**Fix.** The sender tries to mend the blob from its neighbours. If it stays damaged, that file's bytes are left out (`read_blobs` in `wan/src/delivery.rs`). The fleet gives the version up like any other that is lost,
with a record, and the old disk names the file in its alarm. Other errors still end the attempt.
**Test.** `tests/defects/recovery/damaged-file-holds-up-delivery.sh` failed before, and passes now.
**Cost.** The version of messages has changed.
**Review.** Run with the pack deleted, with its end cut off, with the damaged save over a committed file, and over an unsent one. The sound files arrived each time, the earlier version was back, and a record named the loss.
