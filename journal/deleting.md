# What deletes bytes, and what says that they are lacking

A read error, a silent node, a refused allocation and a wall clock prove nothing. This is every place that gives something up or
reports it missing, with what it goes by. Add to it before adding another.

## Giving up

| Where | What goes | What proves that it may | After an error |
|---|---|---|---|
| `content`: `Store::sweep` | Blobs leave the index | Nothing in one view of the tree names them, no pin holds them, and every needed list above has been read | The sweep ends, and drops nothing further. An unreadable list raises the damage alarm. |
| `Store::compact` | A pack | As many bytes were copied and synced as were live, or the index has nothing left there | The pack stays, and its unread blobs raise the damage alarm. |
| `Packs::offload` | A pack's file | The bucket gave the same bytes back, and the stub is synced | The file stays, and the bucket's alarm is raised. |
| `Remote::put` | An object, by overwriting | It has no sound record that the new one lacks | Both stay. The node's log says so. |
| `forgotten::take_in` | A pack's file | The bucket's object has all of its sound records, or they have been copied to a new pack and synced | It stays, and the bucket counts as down. |
| `rebuild` | The index | The packs are the truth. A record that cannot be read is entered as damaged, if its header or a list beside it names it. | The store fails until it can be made. A bad sector is passed over, here and at any start; its pack is kept, and scanned again at each start. |
| `site`: `thin_history`, `reclaim_everything` | The bytes of history, on one node | That disk's own free space. The sites' clocks decide only what goes first. | A disk that cannot be measured is not tight. One that is only tight gives up nothing after a failed sweep. |
| `make_room` | Likewise | Bytes have been written that do not fit, and that history could make fit | Nothing is given up. |
| `Site::remove_node` | A node's copies | A majority of the rest holds everything (`voters.rs`). If the node is down, no file is on it alone, or the administrator says `--lose-files`. | It waits, or is refused with each node's reason. |
| `wan`: `cramp.rs` | Parts of a file that is on its way | The disk has stopped all transfers. Another site has the file. | |
| `replica`: `truncate` | Versions and deleted files, everywhere | All members have acknowledged them, and they are old by both the primary's clock and its running time | Nothing is written. |
| `tree`: `Tree::lack` | A version is abandoned, with a record | Every member has said that it lacks it. The bytes stay named, as history. | A site that says nothing is waited for. |

## Saying "lacking"

| Where | To whom | What it goes by | After an error |
|---|---|---|---|
| `Give::Blobs`, `Give::Range` | A neighbour | The blob is not in the index, or its record is bad | Any other error gives no answer, and the asker waits and asks again. |
| `Give::Census`, `Give::Pin` | A neighbour | The index | No answer. |
| `Trouble::Nowhere` | A read, as `EIO` | Every node has answered so | The blob is fetched from another site. Nothing is deleted. |
| `Goal::Salvage` | This node's store, as a stand-in | A neighbour still has the file, and none that is up can read the chunk | It is damage, and is asked for again. |
| `missing.rs` | The site log | A voter has gone, and the index of every node that is left lacks the content | It asks again, and `hawser wait` waits. |
| `Supplier::supply` | Another site | Any failure to read | The asker tries others, and this site again later. Nothing follows from it. |
| `Remote::try_get` | The store | The server says `NoSuchKey`, and has this node's marker | The read waits. |
| `doubt.rs` | The fleet | No node can put the version together | A node that is down is waited for, and a store that fails is asked again. |

A read takes `EIO` from the disk for damage, since another copy is the cure. A blob that is listed as damaged is read once more before it is
asked for, so a fault that passes heals by itself.

A scrub that meets more damage than a node can remember (65,536 blobs) goes round again once that is repaired. No test plays that, nor a store that
fails while a neighbour asks it, nor a pack that cannot be read among others that are to be rewritten: those three were mended from reading.
