# A vessel that joined as the README says could not get a second node
Status: fixed

**How it showed.** That node was told to dial 0.0.0.0.
**Cause.** The wildcard was advertised as it was.
**Fix.** `join` advertises the address from which the machine reaches the inviting site.
**Test.** `tests/defects/recovery/readme-vessel-cannot-grow.sh`. It showed the defect before, and holds now.
**Cost.** None known.
**Review of the tests.** An independent review found the script's new wait as strict: it demands what it did.
