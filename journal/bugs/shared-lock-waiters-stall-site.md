# A thousand waiters for a shared lock stall every save at the site
Status: fixed

Found by an independent test of a site's nodes. When the writer unlocked, all saves stood still for over 20 s.

**Cause.** For each waiter, the site log worked out who else was called, and read all holders again for each of those.

**Fix.** `Queue::is_ahead_of` looks only at the waiters from whom a chain of conflicts leads to this one, and stops at the first that is in its way.

**Test.** `site/shared-lock-waiters-stall-site`.

**Cost.** None.
