# A save whose bytes died with a server held up `wait` ashore
Status: fixed

**How it showed.** After `hawser recover`, a vessel went on offering a file that no node had, and `hawser wait` never returned at the primary.

**Cause.** The rows said that the version had landed, and nothing could take that back. Only an incoming version can be abandoned.

**Fix.** See [recovered-site-never-fetches-missing-files](recovered-site-never-fetches-missing-files.md).

**Test.** `tests/defects/recovery/recovered-site-holds-up-every-wait.sh` failed before, and passes now.

**Cost.** As there.

**Review.** An independent review recovered a primary without its newest bytes, and cut its power straight after. A file that only an absent vessel had came back. One that had been overwritten and renamed went back to its earlier version, with a record.
