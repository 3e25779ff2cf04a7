# A stale editor left no copy if another site saved the same bytes again while it had the file open
Status: fixed

**How it showed.** In the simulator, with a generator that was biased towards stale editors. A program loaded a file, another site swapped another file into its place, and the program opened that to write. The other site saved it again, unchanged. The program's save then replaced bytes that it had never read.
**Cause.** A save through an old handle went by the version that the handle was opened on, if the process had last read another file there.
**Fix.** It also asks what any other save asks: whether the file is new to the process (`save_unshown`).
**Test.** `an-old-handle-is-on-a-file-that-its-process-never-read.ron` failed before, and passes.
**Cost.** A conflict copy in that case.
