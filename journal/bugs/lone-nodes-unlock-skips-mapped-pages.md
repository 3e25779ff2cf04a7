# On a site of one node, an unlock finishes a file without its mapped pages
Status: fixed

**Found by** a tester.
**How it showed.** A program changed a table under `flock`, partly with `pwrite` and partly through a mapping. Other sites got only the first part, and after a crash that was all there was.
**Cause.** An unlock collected mapped pages only for the sake of a neighbour. It also finishes the file, on any site.
**Fix.** It always collects them (`save_for_others` in `fs/src/locks/mod.rs`).
**Cost.** On a lone node too, each unlock of a file that may be mapped for writing now drops its pages from the kernel's cache.
**Test.** The script of this name.
