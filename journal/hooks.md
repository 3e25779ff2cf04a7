# Hooks in the kernel, and the last of the mappings

Four wrong answers were called [limits of FUSE](kernel.md#what-no-file-system-in-user-space-can-do), and a tester [refused the arguments](verdicts.md#the-kernels-limits-and-old-disks-at-7bc59718).
The brief does not prescribe FUSE. BPF programs could tell the node what a request leaves out.

**The hooks are not in the product, and both their bugs stay open.** The test machine's kernel refused to load either program, with `EPERM` and no word from its checker, though the caller was root.
So they have never run. The next three sections describe a design, which is kept in [a patch](unfinished/kernel-hooks.patch) with its stories. It needs a machine that allows such programs.

## Locks on directories

| Option | Outcome |
|---|---|
| A permit at every open | [Built before](bugs/programs-directory-lock-holds-on-one-node.md): a save that syncs its directory waited for a paused node |
| A stand-in at every open, and the permit once `/proc/locks` shows a waiter | Not built. Every listing would go through the gate, and `LOCK_NB` would fail on a free lock, which stops programs that work today |
| **The security hook `file_lock` asks the node** | Taken |

That hook may sleep, and from Linux 6.8 it may call `bpf_get_file_xattr`, which for FUSE is a request. So the program asks the directory for an attribute that names the kind of lock, and the node answers once it has the permit or has put a stand-in in the way.
Opens cost nothing, and a shell's no longer waits. The request names no handle, so the permit lasts until all that were open then are closed.

While a program waits in that hook for a paused node, no grace period of the kernel's tracing RCU ends. By reading, that delays other tools that detach BPF programs or probes.

## Appends

| Option | Outcome |
|---|---|
| Save each hidden write at a file's end before it returns | Not built. It costs a round for each write of an ordinary copy, and calls that overlap still need a conflict copy |
| Hook `fuse_direct_io` | Not built: FUSE is a module in Debian, whose types need a second lookup |
| **Note the flags after `generic_write_checks`** | Taken. It runs under the inode's lock, so one note for each file is enough, and the caller needs no name |

The first version had the gate read the note, and only where the node would have asked `/proc`. That guess skips a write that continues the last one, which can have the flag too. So the node reads every note itself.
A worker of `io_uring` shows in `/proc` the call of the thread that started it, which could be a `read` or a `pwritev2`. That now counts as no call.

## How the hooks are built

- **By hand, in some 70 instructions.** `libbpf-rs` needs clang and libelf in every build, and `aya` a nightly compiler or clang. `btf-rs` is under the LGPL.
- **Shared.** The kernel takes 38 programs at one place, and a test run has more nodes. A file in `/run` has their ids, and a map has the mounts on which they act.
- **Tried out.** The kernel accepts a program for a security module that is switched off, so the gate takes a lock and looks whether it has run.

A machine without them has the risk `unseen-calls`. It keeps the older ways, which cover shells and callers that `/proc` shows.

## Copies (K37)

The gate can tell a `splice` through `io_uring` from a read: `/proc` has the worker's kernel stack. It does not have the descriptor, so the call is refused.
The first version set `O_DIRECT` on each descriptor that the process had for the file, and refused only if there was none. That served most programs, and left zeros to one whose ring has the file
from a closed descriptor while a second open has another. A kernel that shows no stacks has the risk `hidden-programs`.

A caller outside the node's PID namespace has no name there, so no flag can be set for it. A node that is not in the first PID namespace therefore has the risk `outside-programs`, and starts only if that is accepted.
The tests and the lab accept it. No released build reads `HAWSER_ACCEPT_RISKS`, so the new name stops none of those.

| Option | Outcome |
|---|---|
| Refuse its copies at the gate | The event is the same for a `read`, and a hook cannot mark one event of several |
| Refuse them in the hook `file_permission` | Not built. It is exact, but taxes every read on the machine, and stops a web server that sends files which never change |
| Changes of size wait for such copies | Not built. A `sendfile` lasts as long as its socket likes, and a save may not wait for that |
| The kernel bypasses its cache for handles like ours | The real cure. A patch of May 2026 does, but on 7.3 a `splice` still filled the cache |

## Mappings

**A lost path.** A writer stops waiting for a node that is silent to it. If that node still has its majority, it keeps its pages. The writer now asks its other neighbours to wait in its place. While a node is down that is one more question for each call, beside the one to the tenants.

**Changed pages.** The kernel's order to drop a range sticks at a changed page, with that page locked and unmapped. Ranges that stick are cut in 64, until each thread holds one page. Halving would have taken 31 rounds and as many threads for each page.
Two parts stay open. Beyond some hundreds of changed pages there are no more threads. And for a page that is already being written back, the kernel waits before it unmaps it.

**A dead node.** New kernels take no order once the connection is aborted, and a dead mount opens nothing. So the sentry keeps a descriptor for the connection, and the watchdog waits for it.
Files that begin like ELF keep their pages, since every restart would otherwise end the programs that run from the mount. One that is mapped as data therefore stays old, which is among the known issues.
That mercy is not certain: a program loses its pages if it started in the node's last 50 ms, or if the sentry has taken a slow death for a pause. So a unit test checks it, and no story.

A tester found that the watchdog's wait had no end. A paused gate never answers, so the dead node's mount hung. By reading, so does a gate that is killed while it waits for a changed page; on 7.3 that wait can be killed.
The watchdog now waits 5 s (`stuck-gate-keeps-dead-mount`). The sentry also forgot its files at an alarm, and so missed pages that a node gave out between waking and dying.
If node, gate and watchdog are all killed while one waits for a page, nobody is left to abort. On a kernel where that wait cannot be killed it takes `umount -f`, as it did before.

**A paused machine** stays [a limit](../docs/limits.md). In one history a machine is dead, and in the other it is paused. Its neighbours hear the same silence, and in the first their save must return (P12).
When it resumes, a program's load can be the first instruction that runs. `paused-node-maps-old-version` plays only that, and is unchanged.
