# The console

## The problem

It must work on a vessel with no internet, be built by `cargo build` alone, and be safe although any user can put any name in front of an administrator's browser.

## Decisions

- **Plain modules, and no framework.** A framework needs either a second toolchain or a vendored bundle that nobody reads. Three pages took about 400 lines.
  The plots are two polylines each.
- **One way to make an element,** which takes text only as text. A policy header forbids inline script and, through Trusted Types, any assignment of markup,
  so a later slip fails instead of running. Names go to the server percent-encoded, because they need not be UTF-8.
- **A bearer header, not a cookie.** A cookie needs a defence against cross-site requests and another against DNS rebinding, and on loopback it is shared
  with every other port. A header needs neither. The cost is that each new tab must sign in.
- **The node keeps the samples.** A browser that sampled would show an empty plot to whoever comes to ask why a catch-up is slow.
- **No page counts a directory.** A listing is a hundred rows from a key, so there is no "page 7 of 5,000", and a box that jumps to a name instead.

## At thirty million files

On the tree of `hawser-bench size --stock`, with no backlog and no conflicts, on a busy machine, five requests each: a page of a directory took 1 to 4 ms, and up to 15 the
first time. Status took 1.2 ms and a history under 2. With a backlog, a directory's page can take a second.

## What the pictures showed

The first conflict card offered *Keep the copy* without saying whose the copy was.

## Twenty sites

A site knew only its own nodes and disk. Logging those would have cost every vessel bytes all day, and told nothing while the primary is away. So the console asks, by the signed and relayed question
that `wait` uses, and only while its page is open. The table first had each link's problem in its cell, which took two lines; the words now follow the table, and twenty rows fit in 760 pixels.

The estimate of "8 days" came from one second in which a link had moved 20 bytes. There is now none until a twentieth of the backlog has gone, or 20 s have passed.

Settling a conflict by its id lists them all, so settling many one by one is quadratic. A bulk action lists them once, and checks each id again just before it acts.

## Limits

The list of conflicts is read whole for each page. A deleted name that is not UTF-8 can be restored only from the command line.
A directory's page also reads the site's backlog, for up to a second, each time that it refreshes. The connections that strangers can hold on the port have been bounded since dbbca4c.
