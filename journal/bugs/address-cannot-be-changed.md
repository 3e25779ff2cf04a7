# A node's address could not be changed
Status: fixed

**How it showed.** A site's only node got another address, and its unsent saves were out of reach.
**Cause.** The address was fixed at `init` or `join`.
**Fix.** `hawser serve --listen` and `--advertise` change it for good.
**Test.** `tests/defects/recovery/address-cannot-be-changed.sh`. It showed the defect before, and holds now.
**Cost.** None known.
**Review of the tests.** An independent review found the script's new wait as strict: it demands what it did.
