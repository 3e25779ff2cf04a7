# One user's `wait` requests stalled a node
Status: fixed

**How it showed.** 200 requests that each named a site 80,000 times held another user's save up for over 10 s.

**Cause.** The members were read from the store for each name, on the threads that also serve the mount and the site log.

**Fix.** The members are read once. And whatever an ordinary user asks is worked on in turns, on at most two threads that are not the
runtime's (`in_turns` in `node/src/control/socket.rs`).

**Test.** `tests/defects/access/wait-requests-stall-node.sh` failed before and passes now.
`a_users_steps_take_neither_the_runtimes_threads_nor_more_than_the_users_own`.

**Cost.** One user's commands wait for each other while two of them are computing.
**Review.** An independent review read the change and found no fault. It ran no variants.
