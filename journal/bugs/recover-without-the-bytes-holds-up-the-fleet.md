# A site recovered without a save's bytes held up the fleet
Status: fixed

**How it showed.** The one survivor of three had a save's entry and not its bytes. The file gave `EIO` aboard, and stayed incoming ashore.

**Cause.** The rows said that the version had landed, and nothing could take that back.

**Fix.** The version is abandoned, and the one before it comes back with a record. See
[recovered-site-never-fetches-missing-files](recovered-site-never-fetches-missing-files.md).

**Test.** `tests/defects/bytes/recover-without-the-bytes-holds-up-the-fleet.sh` failed before, and passes now.

**Cost.** As there.

**Review.** An independent review recovered a primary without its newest bytes, and cut its power straight after. A file that only an absent vessel had came back. One that had been overwritten and renamed went back to its earlier version, with a record.
