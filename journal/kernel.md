# What the kernel does not tell the node

Linux answers some calls on a FUSE mount by itself. Each such call was a known issue, with a line in the manual and a node that served regardless.
Everything here was run on Linux 7.3. Older kernels were stand-ins, and what is said of them comes from their source.

## Sync

`fuse_sync_fs` sends a request only if the connection's `sync_fs` is set. That is so for virtiofs, for `fuseblk` from 6.18 (d3906d8f3cee), and for a privileged server
that asks for `FUSE_HAS_SYNCFS`, which 7.3 does not have yet.

| Option | Outcome |
|---|---|
| Keep a dirty page, and answer its write-back late | [Failed](bugs/syncfs-saves-nothing.md): the kernel does not wait for it |
| Keep a dirty inode, whose write-back is a request that is waited for | Not built: we found no way to dirty one without the write-back cache |
| Save each write before it returns | Not built. It is right on every kernel, but each write would cost a save, and `O_DSYNC` already offers that |
| `fuseblk` on an empty loop device | Taken, from 6.18. Earlier it gains nothing, and each last `close` would wait for the node (26e5c67deb2e) |

What the new type changes:

- **The source** must lead to the device, and commands find a node by it. A link in the data directory would need room on a full disk, and root's write where a user owns the directory.
  `DATA/../../dev/loopN` needs no file, and the mount table shows it as it was given.
- **The device** is backed by an empty `memfd`, and clears itself with the mount. The kernel makes more on demand. Two nodes can be offered the same one, and the loser asks again.
  An unbound device would do for the mount, but the kernel would go on offering it to others.
- **Numbers.** The mount has major 7. The watchdog's switch, the read-ahead setting and the search for dead files all assumed 0.
- **Unmounting** waits for the server to answer `DESTROY`. So a node that refuses to start unmounts by force. A dead node's mount waits for nobody. At first [no node ever answered](bugs/unmounting-never-returns.md).
- **A container that is killed whole.** If the node is the last to die there, it unmounts before its descriptors are closed, and waited for its own answer for ever.
  It now holds a descriptor for the namespace, which puts the two in order (`killed-container-never-ends`).
- **The machine's `sync`** now waits for a paused node, as it does for a silent NFS server.

Ends `syncfs-saves-nothing`.

## Refusing a machine

`serve` finds five risks, and starts only if each has been accepted by name. The kernel's come from the mount's handshake. The gate tries out its own powers, since it has those
with which the node was started. If it fails to guard the mount later, the node stops, where it used to log a warning.

A lone node is refused too. It loses a `sync`, shows a refused write, and without `CAP_SYS_PTRACE` appends a write that has `RWF_NOAPPEND`. And a neighbour can join it at any time.
The package accepts nothing by itself, since the administrator would then never learn of the risk. The lab accepts all.

This ends K36, the rest of K52, and the parts of K37, K50 and `hidden-append-by-flag-is-misplaced` that came from an old kernel or missing privileges.

### When `/proc` says nothing

| Question | Answer if it is absent | Safe? |
|---|---|---|
| Has the program read the file, mapped it or read a link? Where does its output go? | It has no proof of reading | Yes: a copy or a record |
| Will more of this append follow? | It may | Yes: a wait |
| Is the lookup of another spelling for a move? | It may be | Yes |
| Does the open have `O_CREAT`, in a guarded folder? | It may, so it is not refused | Yes: a conflict |
| Is the caller being killed? | No | Yes: a wait |
| Is it a script that opens this directory? | It may be | Yes: a wait. It was taken for none (`hidden-scripts-directory-lock-holds-on-one-node`) |
| Has the write `RWF_APPEND` or `RWF_NOAPPEND`? Does the rename change only the case? Which descriptor does the copy read? | No; no; none | **No**, and neither answer is. `hidden-programs` |
| Has this orphan inherited a lock that is lost? | No | **No**, but "yes" would stop every program. `hidden-programs` |
| Has it mapped the file for writing? | Not until a page is written back | **No**: other nodes learn of the mapping late. `hidden-programs` |
| Which size has the kernel, before 6.6? | The file's | **No.** `mixed-reads` |

A caller from outside the node's PID namespace is hidden from a node that has every power. Nothing at the start tells a container whose programs are all inside
from one whose mount the host will use, so both have the risk `outside-programs`. Refusing each open by such a caller would be exact, and was not built, since it ends every use of such a mount to spare a few rare calls.

## A copy that cannot be made again

The gate restarts a `copy_file_range` that has met a file's old end. Under a debugger and off x86-64 it cannot, and let the call say that the file had ended. It now refuses that call.
To refuse those processors would have shut out every ARM machine for one call in a rare moment. A 32-bit program's calls are now known by their own numbers.

Ends K50 (`traced-copy-stops-at-old-end`). Only x86-64 was run.

## A store into bytes that have just been appended

K19 was thought to be rare, and to need zeros. A worker that reads each record as it arrives and clears its flag through a mapping lost 97 stores of 100.
A `read` goes past the cache, so it showed the record while the kernel still had the old size. The refresh then had the dirty page written back as far as that size, and dropped.

The plan was to drop the last page before the kernel learns a greater size. The node did that already, and that is the very step that loses the store.
Instead, a `read` or a seek in a file that may be mapped for writing now waits for the refresh on a site of several nodes, as `stat` always has. A program can then learn of new bytes only once a store into them is safe.
One that stores there earlier is storing beyond the file's end, which no file system keeps.

Ends K19 (`mapping-drops-store-into-appended-bytes`). A program that hears of the append from the other node is covered by that save's wait for the refresh, which lasts 0.2 s at most.

## Mappings on a node that stands still

While the kernel has pages, the node tells the gate every 50 ms of which files. After 150 ms of silence the gate's *sentry* has them dropped. A save waits 300 ms for a silent node.

| Option | Outcome |
|---|---|
| Search `/proc` for descriptors, as after a node's death | Too slow for 150 ms, and it misses a mapping whose descriptor is closed |
| The gate holds each mapped file open | Not built: its lookup drops pages, and so waits for the very read that it should precede |
| The gate borrows the node's descriptor for `/dev/fuse`, and sends the kernel's own message | Taken. It can wait for a dirty page, so the gate aborts the connection when the node ends |

That message makes the kernel discard answers that are on their way, which once [lost a line](bugs/paused-node-overwrites-saved-line.md). But each answer with a size now follows a refresh, and root can always make one.
So files that are open for writing are dropped too, also by a node that is cut off. `paused-node-keeps-its-pages` has both.

This narrows `paused-node-maps-old-version`, and does not end it. The sentry can be late. [Changed pages and dead nodes](hooks.md#mappings) came later.

## What no file system in user space can do

Each argument is for FUSE as it is. A kernel module, or a BPF program in the security hooks, sees more; neither was tried.

- **`RWF_APPEND` through `io_uring`.** A file has 0 bytes. In one history a program appends a record by the flag, and in the other it writes it at offset 0. Another node then saves a record of its own.
  The two requests [are the same in every byte](bugs/hidden-append-by-flag-is-misplaced.md), and the thread is in no call that has the flag. The first must move, and the second must not.
  To refuse both would refuse every `io_uring` write at a file's end. So the node keeps both versions, and lists the conflict.
- **`splice` through `io_uring`** was thought to be one, since the gate is told of it as of a plain read. That was wrong: [it can be refused](hooks.md#copies-k37).
- **A lock on a directory.** FUSE has no `flock` for directories, and `fanotify` no event for it. In one history a program opens a directory and syncs it. In the other it opens it and calls `flock` with `LOCK_NB`.
  The node sees the same open, and nothing more before the kernel has answered. If another node has the directory open and is silent, the first history must not wait (P12), and the second must
  be refused exactly if that node has the lock, which only it knows. Letting [every open wait](bugs/programs-directory-lock-holds-on-one-node.md), or failing every `LOCK_NB` on a free lock, only moves the broken promise.
- **A mapping on a machine that is paused.** In one history a machine is dead, and in the other it is paused. Its neighbours see the same silence, and in the first their save must return (P12). So it returns in the second too.
  When that machine resumes, a program's next instruction can be a load from a page that is mapped, before any other code has run. Only refusing `mmap` would prevent it, and with it every program that runs from the mount.
- **A kernel that sends no `syncfs`.** A program that writes and syncs, and one that only writes, make the same requests. To be right for the first, the node must save each write of the second before it returns.
  That is possible, so this is a choice and not a limit: such a kernel is refused.

## The exact rules in 0.3.0

This is the long form of what [the manual](../docs/kernel.md) says, with the thresholds and rare cases that it leaves out.

- A `read` that meets a truncation waits for it, on a node that may look at the reader in `/proc`.
- The kernel would answer `sendfile`, `splice` and `copy_file_range` by itself, so reads first stop at the gate, also on a site of one node.
  - The gate sets `O_DIRECT` on the descriptor that they read, which keeps them from the kernel's pages. It stays set, and needs no alignment.
  - A `splice` through `io_uring` names no descriptor to the gate, so it fails with `EPERM`. Read through the ring instead.
  - From outside the node's PID namespace they can send zeros while the file changes its size. That is the risk `outside-programs`.
  - They wait as a `read` does, but only a fatal signal ends that wait. A read that is under way when its node dies may fail with `EPERM`.
  - A `copy_file_range` that has met a file's old end is made again, for which the gate traces its thread for a moment. That works only on x86-64, and not under a debugger. Otherwise it fails with `EPERM`, and the next call is right.
  - A read breaks a write lease (`F_SETLEASE`), also its holder's own, and waits until that is given up, or for 45 s. If 256 are waiting so on a node, further ones fail with `EPERM`. So leave Samba's `kernel oplocks` off.
- When a node stops or dies, the gate drops the pages of its files, and a mapping then gives `SIGBUS`. Programs and libraries that nobody has open keep the pages that they have, as when their files are replaced, unless the node stood still before it ended. If the gate is paused or killed too, the mount fails its calls within 5 s.
- A node that is cut off drops its pages, and the gate drops those of one that has stood still for 0.15 s, so that reads of them wait. Each changed page takes a thread until the node answers, so with several hundred some pages stay. So does one that is being written back.
- For `RWF_APPEND` the node must read the call's arguments in `/proc`. Where it cannot, as also through `io_uring`, open with `O_APPEND`. With `O_DSYNC`, a node that dies in such a call of more than 256 pages or parts can leave the first of them in the file.
- A `flock` on a directory holds across the site if a shell or the `flock` command has opened it, and otherwise on one node only. Its waiters are in no order. If it is lost, its script is stopped until it closes the directory.
  That open, and the start of a later `flock` on its descriptor, wait up to 0.6 s for another node's lock, and 3 s for a silent node.
  The node notices that start only if it was started as root, and the script runs the `flock` that is first on the node's `PATH`. Otherwise use `flock -w 5`, not `-n`.
- A process whose working directory another node or site moves stays in that directory, and `..` follows within moments; `getcwd` may fail. It gets `ESTALE`:
  - until it enters the directory again, if the node's own user may not look into the new place;
  - until they pause, if calls on its node keep the old parent busy for over 5 s;
  - until it enters again, if a `rename` or `rmdir` on its node finds, twice running, a directory that is then moved away before the call takes effect, and the second was this one.
- If another node or site replaces a file between a call's lookup and its effect, the call goes to the new version. If that has another owner, mode or access list, or does not let the caller in,
  or is a symbolic link that is another user's or leads out of the directory, the kernel makes the call again, once. Only if that happens twice running does it fail with `ESTALE`, having changed nothing.
- With `--case-insensitive`, Linux would skip a `rename` that changes only the case, so the node reads the call's arguments in `/proc`. Where it may not, go by way of another name. [Samba](../docs/windows.md) needs neither.
  `getcwd` gives the true spelling. It may give another for a moment after a `rename` by that one has failed, after a `rename` beneath another spelling, or after a lookup by a process that the node may not look at.
- Programs would make an append again, so only a signal that kills ends one that was already being saved when the site fell silent, unless its process is hidden from the node.
