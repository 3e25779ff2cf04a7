# One file with many forks shut every new site out
Status: fixed

**How it showed.** A user gave 36 forks of a file 128 KB of attributes each. No new or rebuilt site could catch up.

**Cause.** A file with all its forks was one piece of a state transfer, and had to fit in one message and one command.

**Fix.** A piece of over 1 MiB is asked for in slices, and staged in slices (`replica/src/transfer/compare.rs`). Refusing the attributes
would not do, since forks inherit them.

**Test.** `tests/defects/fleet/one-file-shuts-out-new-sites.sh` failed before and passes now.
`objects_that_are_longer_than_a_message_are_sent_and_staged_in_slices`.

**Cost.** The protocol between sites and the site log's commands changed. An audit does not name such a file among those that differ. A file
of over 256 MiB of metadata, some two thousand such forks, is still refused.
**Review.** Run once with attributes that compress well, so that the piece is short on the link and long in memory. The rebuilt site caught up. The bound of 256 MiB was not tried.
