# After a recovery, `wait` returned while files could not be read
Status: fixed

**How it showed.** A vessel's server died while its successor was copying. After `hawser recover` nothing was incoming, and at sea a committed file
gave `EIO`.

**Cause.** The rows said that the version had landed, and nothing could take that back.

**Fix.** Whenever a site has lost a voter, its leader walks the tree (`site/src/bytes/missing.rs`). A shown version that every node says it lacks
becomes incoming again (`Command::Lose`), and the newest earlier one that the site has is shown meanwhile. A primary also takes back its word that it
holds it. From there the usual rules fetch or abandon it. `hawser wait` waits for the walk.

**Test.** `tests/defects/recovery/recovered-site-never-fetches-missing-files.sh` failed before, and passes now.

**Cost.** After a removal or a recovery, `hawser wait` takes a walk of the tree longer. The site log has two new commands.

**Review.** An independent review recovered a primary without its newest bytes, and cut its power straight after. A file that only an absent vessel had came back. One that had been overwritten and renamed went back to its earlier version, with a record.
