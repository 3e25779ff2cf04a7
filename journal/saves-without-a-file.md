# Saves whose file is no longer shown

## The problem

A save went to `Recovered/` whenever the log did not know the version that it named. That was meant for dropped tombstones and
restored sites. But the checker ended seed 2011 with such a directory, and saves were once seen there within seconds.

## The causes

Found by reading the code; seed 2011 was not replayed, so which of them it met is not known. A version that is still a draft has
an id that the log may never get, and three ordinary things left a save holding one:

- A new file is dropped when its node is silent for 10 s. Its first save made it again by name, which failed if the name had been
  taken or the directory, now empty, removed. vim's save is one way there: it creates the document anew, and another site's edit
  brings the old one back.
- A process remembers what it last saw under a name, and that was preferred to the handle's own version. It can be a temporary
  file that came and went.
- A temporary file that is renamed over another becomes a version of that one. A handle that had not looked since kept the old id.

The second hid a worse bug. If the remembered file had been *moved*, the save followed it and **replaced a file of another name**.

## The fix

A save carries what its handle last saw: version, place and attributes. In one step the tree takes the process's basis if that is of
this file or this name, else the handle's version, and else makes a new file in the same place. The ordinary rules do the rest: the
directory is revived, and a taken name gives a conflict copy. `Recovered/` is left for a directory that the log does not know.

Keeping a silent node's new files for longer would have been simpler, but a dead node would then leave empty files and stuck lock files.

# Renaming to another case

Linux skips a `rename` whose two names are one inode. Giving the new spelling a second inode fixes `rename`, but splits the page cache,
and `mv` still refuses. So the node hides the new spelling from that one lookup, which it recognises by reading the caller's system call
in `/proc`. That is done only when a name is looked up in a spelling other than its own.
