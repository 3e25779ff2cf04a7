# The node with the only sound metadata could be removed
Status: fixed

**Found by** an independent test of the core.
**How it showed.** After a site's only server was replaced, the new one never started again.
**Cause.** The node that stayed read its content, but not its rows or its site log.
**Fix.** Before a running node is removed, or all but one, those that stay check both as `verify` does. One with damage does not count toward the majority that must hold everything. A restart mends it.
**Test.** `tests/defects/core/node-remove-leaves-only-damaged-metadata.sh`, which failed without the fix.
**Cost.** Such a removal reads all metadata on each node.
