# An open folder refuses another node's stream
Status: fixed

Found by an independent test of earlier fixes. A folder could not be tagged while Explorer showed it.

**Cause.** A change of a stream claimed directories too.

**Fix.** It claims only files, as a removal does.

**Test.** `clients/open-folder-refuses-other-nodes-stream.sh`.

**Cost.** A folder's streams keep no other node out.
