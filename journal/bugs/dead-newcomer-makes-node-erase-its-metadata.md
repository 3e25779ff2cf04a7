# A node erases its damaged metadata though no other node has any
Status: fixed

Found by an independent test of a site's nodes. A vessel's only server counted on a newcomer that had died while it joined.

**Cause.** Any listed node counted as a source of repair, with a vote or not. And the damaged rows and the log were dropped at the start, before a neighbour had answered.

**Fix.** The only voter counts as alone, at the start and in a scrub. On any node, damaged rows stay until there are others to write, and the log that no longer fits them is moved to `log/damaged`.

**Tests.** `site/dead-newcomer-makes-node-erase-its-metadata`, and `site/damaged-nodes-erase-their-metadata` for three nodes at once.

**Cost.** The damaged rows take room while the snapshot arrives, and the old log afterwards.
