# A module in Samba

**Problem.** The mount guessed what Samba's clients meant: from the name `smbd`, from whether a close came from root, from `/proc/net/tcp`, and from which file had been examined last.
Half saves got the real name, whole ones lost it, and share modes did not cross nodes. The share also needed `glusterfs_fuse`, which Debian 13 has moved to another package.

## Options

| Option | Outcome |
|---|---|
| Stock Samba, with no guesses | In a study, 26 of 42 Samba stories then showed a defect |
| An SMB server in the node | No crate has Kerberos or access lists. Not built |
| A module, with bytes on the mount and meaning on a socket | Taken. About 580 lines of C, with two `#if`s for 4.17 and 4.22 |

## Design

`fs/src/samba/wire.rs` has the messages. Each is answered before Samba goes on, so it is ordered with the calls on the mount. A client's open and close cost four round trips on the socket. That has not been timed.

- **Finding the node.** The mount gives its data directory as an attribute. So the share has no new setting, and a bare mount point refuses clients.
- **Closes.** FUSE's flush counts only after `Closed`. Any other end is a drop, also a release that overtakes the end of the socket. A drop is the state machine's `Abandon`.
  No hook is told why Samba closes a file, so the module goes by the three cases in which it does so unasked: the share's end, the session's end, and an administrator's order.
- **Share modes** are claims (`Use::Share`), taken before the open and narrowed after it. Two nodes never both change a file, since neither sees the other's staged writes or pending delete. A reader does not wait for a silent node.
- **Deferring.** The node answers `Later` after 50 ms, and the module has Samba run the request again every 20 ms.
- **The rest of a broken save.** A new open cannot say that it is one. The site has a note of each save, which costs a round at its first write and one at its flush or close.
  Noting only overwrites spared new files those rounds, but the rest of a new or lengthened file then came after a hole. The note could travel with the create and the save instead.
  With the half all there, the save is resumed, which is what one server on ext4 would give. Otherwise the write is refused. Below level 5 the notes are in the node's memory.
  A short write at offset 0 after an emptying is the same on the wire whether it resumes or patches. Two stories demanded one answer each, and only a refusal is never wrong.
- **Appends.** Letting only append-only handles append would have broken `append-at-two-sites`. So a write that follows on from an append is one too, and any other must find the bytes unmoved. [That misplaced writes](samba-requests.md#where-a-write-lands).
- **News.** The node says once that there is some, and the module fetches it from Samba's event loop and hands it to the watching handle. That replaces the herald, a root thread whose calls the node pretended to carry out.
  Samba's `notify_trigger` was not taken: it goes by path, which a moved folder outdates, and tells all processes, so one that is stuck would delay the others' clients.
- **Searches.** Samba drops a match that differs in its Unicode form. The module knows a search by the directory's `dptr`, and says so. The mount used to guess that from the last `opendir`.

## Streams

Samba keeps a stream in an attribute. It removes them all when a file is overwritten, empties one when that is, and sets it anew for each write. Each of those was a save, so a drop left no streams, or half of one.

| Option | Outcome |
|---|---|
| Save each change, and undo them at a drop | Other sites get the half meanwhile, and a dead node undoes nothing |
| Make streams a part of the file's hold | A stream has no descriptor, and directories have streams too. It needs a new call, and leaves the bug below level 5 |
| Save each write under a marked name, and swap at the close | Both values count toward the 128 KiB, so saves that fit today would fail (`streams-copy-empties-another-stream`) |
| Stage on the node, and save the half under a marked name only if it is dropped or 20 s old | Taken: `fs/src/samba/rewrites.rs` |

- `streams_xattr` answers a stream's flush itself, and passes on no close. So the module registers four hooks under a second name, and puts them above it when a client connects. The share's settings stay as they are.
- A write fails for whatever would fail its close: the bound, a full disk, a lost lock, or a file that is gone. A value that another site has set meanwhile becomes a copy.
- Staging alone would have made a new mixture, since the rest of a broken rewrite would go into the old stream. So a rewrite has a note, as a file's has, and the rest is refused.
- A new stream, a patch, and what follows a flush are saved write by write, as on any server. They replace nothing that a drop could bring back whole.

Still not as on one server: a stream that was closed during a dropped overwrite stays with the old bytes, since it is a save. Old streams count toward the bound until the overwrite is finished, and a half that does not fit beside them is only logged.

## What failed

- Expecting the word on a stream's close below `streams_xattr`. It never came, so every rewrite counted as dropped, and the older stories of streams did not notice.
- `fsp_flags.closing` as the sign of a client's close. SMB 1 does not set it, so every rewrite became a copy, and it does set it for a logoff.
- Taking a write at offset 0 for a new beginning. A save that writes its header last then put that on the old version.
- Waiting for a stream's own close, which `streams_xattr` does not pass on. A file that was made for its stream counted as unfinished, and went. smbtorture's `smb2.streams` found that. Such a file is now finished at once.
- `preload modules`, to load the module by its path: Samba then never registers its built-in modules, and crashes. The lab redirects `dlopen` instead.
- Naming a handle's file by its `stat`: `rmdir_internals` refreshes that by path, and a delete after a rename took the newer version too. `file_id` holds.
- `fstat` on the directory of a lookup: its descriptor can be `AT_FDCWD`.
- `samba-dev` lacks the headers, so Debian's rules configure the source. That installs about 40 build dependencies.

## Bugs that it ends

| Bug | Story |
|---|---|
| A close behind a read undid the save | `samba-close-behind-read-undoes-save` |
| A later save got the half's bytes | `samba-save-after-lost-connection-gets-the-halfs-bytes` |
| A write landed on its own earlier one | `samba-write-lands-on-its-own-earlier-write`, `samba-write-covers-anothers-line` |
| A delete was refused only at its close | `samba-delete-is-refused-only-at-close` |
| A failed flush was never answered | `samba-never-answers-refused-flush` |
| The log blamed root | `log-blames-root-for-samba-save` |
| Root's logoff finished half a save | `roots-logoff-finishes-half-a-save` |
| The rest of a save mixed at another node or address, or after a restart | `rest-of-broken-save-mixes-at-another-node`, `samba-stays-dead-after-nodes-restart` |
| The rest of a new or lengthened file came after a hole | `rest-of-broken-save-follows-a-hole` |
| Half a rewrite kept the name while a colleague had the file open | `half-a-save-takes-the-name-beside-idle-writer` |
| Streams kept no other node out | `share-modes-differ-between-nodes` |
| A name of 255 bytes could not be made | `samba-cannot-make-longest-name` |

A tester then found these in the module's first version. All but the last two were worse than without it.

| Bug | Mend | Story |
|---|---|---|
| An open for as much as is allowed was refused after it had emptied the file | One that overwrites claims everything first. The module's own close is a drop | `refused-open-empties-file` |
| A rename through a handle took another file that had come to its path | Samba passes no handle with a rename, so the module goes by its copy of the `stat` | `rename-through-handle-takes-newcomer` |
| A delete that waited for a reader took another node's later save | The module tells of it, and it is claimed until the node's last handle goes | `pending-delete-takes-another-nodes-save` |
| `smbd` crashed if its client left during a deferred open | A link that has hung up is not asked for its user | `smbd-crashes-when-waiting-client-leaves` |
| A read of the client's own half counted as one of the old version | It counts only if no save of that client's is under way | `rest-mixes-after-client-has-read-its-half` |
| A note stayed under a file's first name | It follows its client's rename | `rest-mixes-after-rename-of-open-file` |
| A flush neither doubted a new length nor ended the note | It does both, as a close does | `flush-gives-old-version-the-new-length`, `flushed-log-refuses-lines-after-nodes-death` |
| A new file's header counted as a new beginning | It is refused | `header-of-broken-new-file-stands-alone` |
| A repeated write at the old version's end counted as an append | It is refused | `repeated-write-lands-at-old-versions-end` |
| The rest or the header of a lost append was accepted | Appends have notes, and only a write at the end may follow a lost one | `rest-of-lost-append-follows-a-hole` |

`samba-old-connection-undoes-later-save` holds too, but may have held before: nothing here aims at it.

## What SMB cannot tell

A client writes a record, perhaps unlocks it, and loses its connection. Another program has the file open for writing, or has written its own.
A shared database's user who is switched off after a finished change sends the same requests as one who had a second record to write. The first needs the record to stay, since others have built on it
(`departed-samba-writers-records-go-to-a-copy`, `samba-client-that-leaves-loses-unlocked-records`). The second needs it to go. It stays, as on any server, and the history has the version before.
A client that has emptied the file, or works its way through it from the start, is set aside whoever else has it open.
This [holds only in part](verdicts.md#single-records-through-smb).

## What is left

- Durable handles, leases, listings in batches, and news of whole subtrees.
- A process that serves one share with the module and one without can still change attributes through the second.
- No story has two users on one connection.
- An administrator's close is untried on 4.22, where `net rpc file close` failed in the lab.

## The exact rules in 0.3.0

This is the long form of what [the manual](../docs/windows.md) says, with the thresholds and rare cases that it leaves out.

- **A client that goes without closing its file has not finished it**, whether it loses its connection or logs off, or Samba is stopped. What it wrote since its last flush fares
  [as if the node had stopped](../docs/semantics.md#files-that-stay-open): half a rewrite becomes a conflict copy. So it does if an administrator closes the file.
  Single records that it has changed stay if another writer may have read them or has changed records beside them, or if it gave up a lock after its last write.
- **A client that comes back and writes the rest** gets a file with all its writes, through any node, and any old version becomes a conflict copy too.
  If the half was lost with a node, or a write at the very start or end may be either the rest or a change to the old version, the write fails. That lasts until it reads the file,
  empties it or writes all of it, or for a week. A client is the same if its account is, and its machine or its address.
- **"In use by another user" holds across a site**, for files, folders and streams. An open through another node is refused whenever one server would refuse it, after about a second.
  So is a second open that may write or delete the same file, whatever both share, or one whose delete waits for its last close. While a node that serves Samba is silent, such an open waits for about 10 s, and the workstation's other requests go on.
  Below [level 5](../docs/upgrades.md), any open keeps other nodes' writers out, and none keeps their readers out.
- **Between sites it holds only for [guarded files](../docs/conflicts.md#files-in-use)**, and only while the sites are connected. When another site's version arrives, a program that
  has the file open keeps the old one, and another program may open the new one.
  If its file or folder has been moved other than through this server, a rename through its handle fails, and a delete takes nothing.
- **Changes are credited to the user who made them**, also those for which Samba becomes root.
- **A drawing that was open all along** keeps the unseen version as a copy. To Hawser one client machine is one program. It has seen a
  version once it has read most of it, unless it had the older one open at that moment. If a program has closed its file, a preview or a virus scanner
  looks like a reload. So where a machine has read an earlier version too, its save leaves [a lasting record](../docs/conflicts.md#unread-work) of the one that it replaces.
  A new connection, also to another node, starts from what its account last read or saved, on any machine. That is no proof either, and leaves a record
  where it leaves no copy. So give each person an account of their own.
  While it has the older one open, its delete is for that one, and leaves a version that has arrived since.

- With `smbclient`, `allinfo FILE` lists the times of Previous Versions, which come by way of `shadow_copy2`, and `get @GMT-2027.01.04-10.30.00/FILE` fetches one.
- Finding a short name reads the directory. A byte that is not UTF-8 shows as one of U+F080 to U+F0FF, and one of those characters as three. Such files can be opened, renamed and deleted.
- Everything under a directory that a user may not read answers "access denied", whether it exists or not, and changes in it are not announced to that user.
- After a failover the new server knows which versions each user had read, up to a moment before. The address stays where it is when the first node returns. While a node is down, its Samba refuses clients rather than show an empty share.

A file's streams share 128 KiB with
its other extended attributes, and one may have 64 KiB. A write to a stream of a version that has been replaced goes to the new one, if that has the same rights, and fails otherwise.
A stream that is emptied, or goes because its file is overwritten, stays for other nodes and sites until the client flushes or closes. If the client goes first, the old stream stays, and what it wrote is in the stream `NAME (unfinished)`.
That client's writes to the stream then fail until it empties it, or for a week. If the file or its folder is opened up meanwhile, the old stream goes at once, so that nobody new reads it.
