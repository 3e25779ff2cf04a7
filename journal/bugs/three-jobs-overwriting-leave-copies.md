# Jobs that each overwrite a whole file leave conflict copies
Status: fixed

**How it showed.** Two jobs on one node and one on another wrote `> status`, and a copy was left where the last should have won.
**Cause.** A node has one stage for a file. One job's save took the other's truncation along, so the other's bytes then passed for a patch.
**Fix.** A stage remembers that its first writer had just emptied the file, and empties it again if another node has rewritten it since (`fs/src/open/truncation.rs`).
**Test.** `tests/defects/load/three-jobs-overwriting-leave-copies.sh` failed before, and passes.
**Cost.** None. If another job's save has taken part of a job's bytes too, the rest is still a patch, and can leave a copy.
