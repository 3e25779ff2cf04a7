# Settling a second conflict discards a save that was never listed
Status: fixed

Found by an independent test of earlier fixes. New work in the second copy of a file was deleted.

**Cause.** Settling one conflict forgot the listing of all at that path.

**Fix.** The listing stays until the last is settled. The rest must still have the content that was listed.

**Test.** `clients/second-settling-discards-unlisted-save.sh`.

**Cost.** None.
