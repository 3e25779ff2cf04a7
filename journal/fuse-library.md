# The FUSE library, and what a signal does

## The problem

Without a majority, calls wait. A user must be able to leave such a call with Ctrl-C or `kill`. Locks must hold across a site's
nodes, so both `fcntl` and `flock` have to reach us. And we must be able to tell the kernel to drop what it has cached.

## The options

I read the sources; nothing here was measured.

| | fuser 0.23 | fuse3 0.10 |
|---|---|---|
| Interrupts | yes, since 0.20, and held until the request has been handed over | yes |
| `flock` | its own method | never negotiated: the lines are commented out |
| Invalidation | a blocking call that returns the kernel's answer | queued, with no result |
| Mounts without libfuse | yes | yes |

Older notes said that fuser rejects interrupts and hides the `flock` flag. That was true of 0.18. With fuse3, `flock` would lock on
one node only and say nothing, and taking a lock could not wait for the cache to be dropped. So: fuser, pinned.

## Its async adapter, or our own

fuser has an adapter that runs each request as a tokio task. It never interrupts a `flush`, for a good reason: the kernel does not
send one twice. But our `flush` is the save, so a process that closed a file without a majority could not be killed. It also moves
every request to another thread before starting it.

`fuse/calls.rs` is our own, in about a hundred lines. It polls a call once on the thread that read it, and makes a task only of one
that has to wait. An interrupted `close` is answered with `EINTR`, and its save goes on without it.

## Which signals end a call

The kernel reports every signal that the process handles, and does not say which. Shells and `make` handle `SIGCHLD`, git has a
progress timer, and Go signals its own threads. None of them retries an `open` or `close` that fails with `EINTR`.

- *End any call at once.* Random failures of ordinary programs on a healthy site.
- *End calls older than some seconds.* The `close` of a very large file is older than that.
- *End a call only if the site is silent.* Chosen: after a signal, we ask the site to confirm its majority, and give up only if it
  cannot and the call is 3 s old, which covers a change of leader. A wait for a lock ends at once, as it does on a local disk.

A change that is given up may already be in the site log. Had it been left to race, an interrupted `rm f` could remove an `f` that
was saved afterwards. So it runs to its end, and new calls on that node wait for it.
