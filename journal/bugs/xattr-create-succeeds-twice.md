# `XATTR_CREATE` succeeded on two nodes
Status: fixed

**How it showed.** 299 of 300 files were claimed twice.
**Cause.** Each node looked for the attribute and then set it, and only its own kernel kept other calls out meanwhile.
**Fix.** A call that depends on whether an attribute is there takes a lock of the site's first.
**Test.** `tests/defects/admitted/xattr-create-succeeds-twice.sh`, which failed before and passes now.
**Cost.** Two more rounds of the site log for such a call, and for `removexattr`, on a site of several nodes. A plain `setxattr` does not wait for the lock.
**Review.** An independent review had three nodes race to remove 60 attributes. Each was removed once.
