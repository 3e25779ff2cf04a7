# Importing from a directory that others can change

**The problem.** The import kept paths, and opened each again when its turn came. `O_NOFOLLOW` guarded only the last name. A user who kept exchanging a directory
for a link to the data directory got the fleet's secret copied into the tree. We had tested a file that is swapped for a link, and wrongly took that for the whole class.

| Option | Verdict |
|---|---|
| Compare each file with its listing afterwards | It did that already. The listing itself was of the wrong directory. |
| `openat2` with `RESOLVE_NO_SYMLINKS` | Stops links, but not one real directory put in place of another, and there is no such call for reading attributes. |
| Open each directory as it is listed | A descriptor for every directory that waits: a wide tree would take the node's own. |
| **An `O_PATH` descriptor for each thing, from its parent's** | Chosen. Its owner, attributes, link and bytes are all read through it, so they are of one file. A directory that waits holds only its parent, and must be the same one, with the same mode, when its turn comes. |

Looking for relatives found these.

- **The path that is given** may pass through a user's link. Only root's and the node's user's links are followed.
- **The data directory** was left out if it lay inside the source, but not if it *was* the source, and `identity` could come by a hard link. Both now go by device and inode.
  Other hard links need no care: the copy has the owner and mode of the file, which the user could reach already.
- **The destination** had the same fault. Files are sent with a path, and a missing directory was made with mode 0755. So a user who renamed a private directory in the tree
  half-way through, or put their own in its place, got the rest of its files in the open. Each shipment now says how the source protects each directory on its path, and the
  tree checks that in the same step that makes the files. Owner, group and mode are enough, since a user cannot make a directory that is somebody else's. Object ids would be
  stricter, but are not known until earlier batches have been applied, and waiting for those would end the pipeline.
- **A private top** became a 0755 directory under `--to`. A destination that has to be made now takes the top's attributes, as with `cp -a`.
- **Tar headers** were read whole, whatever size they claimed. We already copy all that the library reads between two entries, so one bound there covers long names, extended headers and sparse maps.

What was left open here, a private top that goes into an open directory and two directories that differ only in their access lists, is
closed in [import-lets-user-take-over-directory](bugs/import-lets-user-take-over-directory.md).
