# A module in Samba

**Problem.** The mount guessed what Samba's clients meant: from the name `smbd`, from whether a close came from root, from `/proc/net/tcp`, and from which file had been examined last.
Half saves got the real name, whole ones lost it, and share modes did not cross nodes. The share also needed `glusterfs_fuse`, which Debian 13 has moved to another package.

## Options

| Option | Outcome |
|---|---|
| Stock Samba, with no guesses | In a study, 26 of 42 Samba stories then showed a defect |
| An SMB server in the node | No crate has Kerberos or access lists. Not built |
| A module, with bytes on the mount and meaning on a socket | Taken. 432 lines of C, with one `#if` for 4.17 and 4.22 |

## Design

`fs/src/samba/wire.rs` has the messages. Each is answered before Samba goes on, so it is ordered with the calls on the mount. A client's open and close cost four round trips on the socket. That has not been timed.

- **Finding the node.** The mount gives its data directory as an attribute. So the share has no new setting, and a bare mount point refuses clients.
- **Closes.** FUSE's flush counts only after `Closed`. Any other end is a drop, also a release that overtakes the end of the socket. `break_off` in `departures.rs` is the only tie to how files are finished.
- **Share modes** are claims (`Use::Share`), taken before the open and narrowed after it. Two nodes never both change a file, since neither sees the other's staged writes or pending delete. A reader does not wait for a silent node.
- **Deferring.** The node answers `Later` after 50 ms, and the module has Samba run the request again every 20 ms. So no second channel is needed yet.
- **The rest of a broken save.** A new open cannot say that it is one. The site has a note of each overwrite of saved bytes, which costs a round at its first write and one at its close. New files pay nothing.
  With the half all there, the save is resumed, which is what one server on ext4 would give. Otherwise the write is refused. Below level 5 the notes are in the node's memory.
  A short write at offset 0 after an emptying is the same on the wire whether it resumes or patches. Two stories demanded one answer each, and only a refusal is never wrong.
- **Appends.** Letting only append-only handles append would have broken `append-at-two-sites`. So a write that follows on from an append is one too, and any other must find the bytes unmoved.

## What failed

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
| Streams kept no other node out | `share-modes-differ-between-nodes` |
| A name of 255 bytes could not be made | `samba-cannot-make-longest-name` |

`samba-old-connection-undoes-later-save` holds too, but may have held before: nothing here aims at it.

## What has run, and what is left

**One regression is open, and must be mended before this is merged.** Over SMB 1 an ordinary close counts as a drop, so a rewrite becomes a conflict copy. smbtorture's `base.open` fails for it
("file size != 0"), and with it `smbtorture_ends_as_it_does_on_ext4` will. `hawser_sharemode` goes by `fsp_flags.closing`, which `smb1_reply.c` seems to set for a close only while I/O is pending.
An idea, not tried: for SMB 1, count a close as asked unless the share or the session is marked as gone, or the process is exiting. Or refuse SMB 1, which Samba does by default, but the tests use it.

- On 4.17, the 66 older stories that use Samba ran once, and 8 failed. Four were the module's two faults above, and two are the changed stories. `samba-rename-forgets-open-file` looks like the first fault, and has not run since.
  `samba-failover-forgets-stale-editor` could not be tried, nor with 0ec16ca0. Of the known failures among them, two that are not the module's still showed.
- The nine stories in `tests/defects/samba` failed without the module's node. They and twelve older ones held once on 4.22, in a Debian 13 root. Eight held once on 4.17; the ninth had a fault of its own, mended since.
- `scripts/compare-samba` finished 137 of its 216 cases. Two differ, as before. The other runs were cut short; of their 16 cases that ended, only `base.open` differs.
- `make package` built both packages on Debian 12, from a debug program. They have not been installed.

To do, in this order:

1. Mend that regression, and merge the main line. `refuse_in_time` goes there, and `break_off` becomes the new state machine's event.
2. `make lint`, `scripts/index-bugs`, the unit tests (those of `wire.rs` and `share_modes.rs` have never been compiled), the fleet tests of Samba, and all of `scripts/compare-samba`.
3. All Samba stories again, and the new and changed ones 20 times. Have the test changes judged.
4. Stories that are missing: a site with nodes of 0ec16ca0 below level 5; two users on one connection; `--windows-acls`; a new length alone as the rest of a broken save;
   and the README's line on a file that is only lengthened when its node dies.
5. Guesses that remain: `samba/searches.rs`, for a search in another Unicode form, and the herald, which goes with notifications through the module. Durable handles (`parked`) are not built.
6. A process that serves one share with the module and one without can still change attributes through the second.
