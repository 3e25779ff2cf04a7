# Root could stop a full node by deleting files with large attributes
Status: fixed

**How it showed.** An independent review ran [the story of the large attributes](deleting-attributes-wedges-node.md) as root. In one of two runs the node stopped applying its log.

**Cause.** Root got one such change through every 5 s, whatever the room. Once a flush has failed, changes wait in memory, and these filled the 8 MB that there are for that.

**Fix.** On a full disk, changes of files with large attributes fail with `ENOSPC` for everybody while over 2 MB of rows wait in memory (`Site::admit_rewrite`). Other files can still be deleted.

**Test.** `tests/defects/nodes/root-deleting-attributes-wedges-node.sh` failed before, and passes now. So does the first story, `wrong-answers/roots-deletes-wedge-full-node.sh`, in 26 of 26 runs.

**Cost.** In that state even root must first make room in some other way. Attributes that compress well [were missed](compressible-attributes-wedge-node.md).
**Review.** Run: the story that had stopped the node in five of eight runs held in six of six. So did one run with renames and deletes of files whose attributes compress well.
