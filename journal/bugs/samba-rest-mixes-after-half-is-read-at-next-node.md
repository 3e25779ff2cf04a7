# The rest of a save went into the old version, after its client had read the half at another node
Status: fixed

**Found by** a tester of Windows workstations.
**How it showed.** A node was killed during an overwrite. The client read its half at the next node, and wrote the rest once the old version had the name back.
**Cause.** Any read ended the note of a broken save, though the half still had the name.
**Fix.** A read ends it only if no other node holds the file.
**Test.** `tests/defects/workstations/samba-rest-mixes-after-half-is-read-at-next-node.sh`.
**Cost.** Such a client must read again, or save the whole file.
