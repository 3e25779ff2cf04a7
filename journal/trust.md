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
This holds for a node with no witness. Another node that ran throughout could tell, and is not asked.
