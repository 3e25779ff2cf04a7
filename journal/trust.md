# What a void entry, a set-id bit and an import may reach

Three places where a right reached further than its owner meant, or not far enough. [The ports](ports.md) are a fourth. No option was timed.

## Names under void keys

A revoked site ran `rm hull; mkdir hull`. The primary undid the delete, but a directory outranks a file, so the firm's file became a conflict copy.

| Option | |
|---|---|
| The primary renames the newcomer aside | [Tried](bugs/void-newcomer-takes-the-name.md), and right in four stories of nine. It must know who holds a name, which is derived |
| Every site ranks a revoked site's work last | Its honest older work would lose its names, and only the primary knows which entries were void |
| **The primary logs `Yield` for what the entry brings to a name** | Taken. It needs no holder, and the clash is listed like any other |

The mark is a part of the thing's *arrival*, so an honest move ends it, and a later claim outranks it. Only the primary's `Yield` counts, or a thief would write it for the firm's files.
A removed directory that is shown again for a void file's sake yields too. Ends `void-newcomer-takes-the-name`.

## Set-id bits and capabilities

A change of attributes reaches the saves that were made meanwhile. So Kari's `chmod u+s` at one site and Ola's save at another left his bytes running as her. `setcap` did the same.

| Option | |
|---|---|
| Every save says that it clears the bits | An operation in every entry, and it misses a `chmod` that is committed after the save |
| Keep the bits out of the mode, with the version | Every reader of attributes changes. And `chmod u+s` would no longer replace a concurrent `chmod 777` |
| Strip them unless the save is root's | A draft's user is not always its writer |
| **`Entrust` follows a change that leaves a file with privileges** | Taken. Files without them pay nothing |

`Entrust` takes the privileges from versions that were made from the one seen, and from every later save. A save whose author saw them says `Entrust` itself, and gets back those that the file had and its author meant,
if its owner and group are those that they were meant for. So root's save keeps a bit, and does not undo another site's `chmod u-s`. The cost: root's save loses the bit to a concurrent change of mode.
The test is `set-id-bit-reaches-colleagues-save`, with `tools/sim/tests/all/privileges.rs`.

## A mirror under the packaged service

The node runs as `hawser`, and so could not read home directories.

| Option | |
|---|---|
| The node keeps `CAP_DAC_READ_SEARCH`, or asks the gate | It could read the whole machine, for ever |
| Mirror a tar stream | Each pass would read every byte, and a stream has no inode numbers to find moves by |
| The pass runs in the command | Its memory and its stage are the node's |
| **The command opens files for the node** | Taken: `import/src/loan.rs`. It costs a few round trips on a socket for each file |

The node names things only by the lender's own handles, and cannot ask for `..`. If the command dies, the pass stops before it removes anything, since a moved file would look deleted.
Ends `service-cannot-mirror-private-folders`.

## What no system can do

Each has two histories that look the same to the node, and need opposite answers. The brief has a site work on alone, for weeks, and lose no confirmed save. [A tester has checked them](verdicts.md#trust-and-what-no-system-can-do), and accepted most only in part.

**Old bytes at a cut-off site** (`cut-off-site-gives-away-old-bytes`). In one history Kari cleans her file ashore, and in the other nobody touches it. The vessel's disks and messages are the same in both.
Root there gives the file to Ola. In the second he must be able to read it, or no site could share anything while any other is away. So he can in the first.

**A right that has been taken away** (K55). In one history the office takes Ola's right during the cut, and in the other it does not. The vessel must confirm his save in the second, so it does in the first.
What he has read cannot be unread, and a confirmed save may not be dropped. A right that expires unless it is renewed would stop the vessel in the second history.
This covers his reads and the keeping of his bytes. It does not show that his moves and deletes must stand at other sites: the primary could undo those, as it does under void keys.

**A thief at a site that has not heard** (K57). A stolen node has every bit that the honest one had, and can send the same messages. In one history it is honest, and two vessels with no link to shore must trade.
In the other it has been stolen and revoked ashore. The second vessel sees the same in both. A key that cannot be copied does not help, since the thief has the machine.

**Root on a node** (part of K60). Each site holds the whole tree and answers every user alone, and the node learns who calls only from its own kernel. In one history Kari saves, and in the other root makes the same calls under her number.
The node gets the same requests, and root can also replace the node. Only keys that users hold on other machines could tell them apart, and programs that use a plain mount present none.
Encrypting disks at rest is another matter, and is possible.

**A clock that was put forward across a boot** (the rest of K48). A file is deleted and the machine is switched off. In one history a day passes. In the other a minute does, and the clock is set a day ahead.
The disks and both clocks read the same at the next start, and `--since 1h` must leave the file in the first and bring it back in the second. Within one boot the time since boot tells them apart, so the node now keeps what it has noticed in a file.
This holds for a node with no witness. Another node that ran throughout can tell, and [is asked](bugs/restore-since-forgets-clock-step-at-boot.md).

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

### What Hawser defends against

| Who | Cannot | Because |
|---|---|---|
| Anybody on the network | Read or change traffic, or get more from the port than a certificate and a refusal | TLS 1.3, over TCP or in QUIC, under the fleet's own authority. A client without a certificate may send one request of at most 16 KiB, to join. |
| A node of another fleet | Link, call, or be shown a token | Each end trusts one authority, and a token pins it |
| Whoever finds a used or expired token | Join | The inviting site records each token in the fleet's log before it grants anything. A token that it issues while it has no majority is good only while the issuing node remembers it as unused. |
| Whoever finds a token from before its site was revoked | Join, or get the new keys | A token names the generation of the keys that it was issued under |
| A stranger, or any user who can name a file | Fill the log, forge a line of it, or drive an administrator's terminal | Each warning is logged at most 20 times a minute. Control characters and those that reorder text are printed and logged as `\u001b`, which JSON reads back as the real name. Only `history --cat` and `site unsent --null` write raw bytes. |
| A member site that has never held the fleet's authority | Pass for another site, or call another site's nodes | Its authority is limited to its own names |
| A member site, as a relay | Forge or alter another site's entries, the commit order, content, or an answer to `hawser wait` | Origins and the primary sign their hash chains, content is named by its hash, and answers are signed |
| Whoever has stolen a node, once the primary has revoked or retired its site | Replace, delete or open up anything, even by way of a site that has not heard | The primary [gives such changes less effect](../docs/runbooks/stolen-node.md#changes-under-void-keys). The site's remaining nodes sign with a key that the thief lacks |
| A local user | Read what was saved where they could not, by way of the [history](../docs/history.md#who-may) or of [a conflict](../docs/conflicts.md#what-was-private-stays-private) | Each version keeps its own permissions, and a save names the closed directories above it. Owning the file is no way round those |
| A local user | Learn from `status`, `conflicts` or `history` what the mount would hide, resolve or restore what they could not by hand, or run an administrator's command | The kernel tells the node who is on the control socket |

Every frame, message and queue from a peer has a bound, and a compressed message is given up as soon as it outgrows
its own. The only parsers that a stranger reaches are quinn, rustls and postcard.

The lists of a file that is on its way in wait in memory for their chunks. They may take about 5% of the file's size, and never
more than 64 MiB, for each of at most 32 large files. Beyond that the attempt is dropped and another site is asked.

At most 256 connections are being greeted at once, and one more pushes out the oldest from the host that has the most. From
64 on, a QUIC client must first prove its address with a Retry, so packets with forged addresses hold no memory and push
nobody out. A flood from hundreds of real hosts, or one that fills the link, still keeps members waiting.

### Keys

All keys are Ed25519, derived with BLAKE3. A node keeps its secrets in the file `identity`, mode 0600. Certificates do
not expire, and no clock is consulted when checking them: a vessel must not be locked out by three weeks at sea or a
flat battery. `journal/trust.md` has the reasons.

So keys end by an entry in the log, and not by a date. A site that is [retired](../docs/fleet.md#retiring-a-site) is refused by its id. One that is
[revoked](../docs/runbooks/stolen-node.md) gets the next generation of its secret, and a certificate names its generation in a way that an earlier
authority cannot. An heir gets the fleet secret through the log, sealed with its site secret. A takeover must be signed with the key that signs
commits, and a site gives up commits only to a peer that shows such a signature of a later term.

A [new fleet secret](../docs/runbooks/stolen-node.md#replacing-the-authority) makes a new authority and new site secrets. The fleet's id and the log keys stay those of the first secret,
which every node keeps sealed with the present one.

### Joining

A token names the fleet, the inviting site and its addresses, the site to be joined and the generation of its keys, and an expiry, under a seal that only
the inviting site can make. The joining node checks that it has reached that site of that fleet before it shows the token.
Any node of the site can redeem it. The reply carries the joined site's secret.

### Samba's socket

The node answers only root on `samba.sock`, where [Samba's module](../docs/windows.md#the-module) says which user it acts for. A request has at most 1,056 bytes, and one that is not in the
protocol ends its connection. There can be 16,384 connections, each with 65,536 handles.

### The control socket

Any local user can connect to `control.sock`; everything else in the data directory is closed to them.

- `status PATH` needs search permission on each directory above the path, as `stat` does.
- A conflict is listed, and counted, only for a user who could find it by listing directories from the root.
- What is beneath a directory is counted in the same way. [history.md](../docs/history.md#who-may) says who may see and restore the past.
- `resolve` and `restore` check permissions, and then act only if the files that they checked are still the same.
- One user's requests take at most 256 connections and two threads, which are not those that serve the mount.
- Everybody can see the site's totals, its digest, and the names and addresses of nodes and sites.
- `invite`, `node remove` and `recover` are for root and for the user who runs the node.
