# A running program could be written over from another node
Status: fixed

**How it showed.** A tester of the clients copied a new build over a program that ran on another node of the site. It went on in the new file's code, and crashed.
**Cause.** [`check_not_busy`](running-program-is-overwritten.md) knew only its own node's handles.
**Fix.** While a file is open for running, its node holds a shared lock of a new family, which no program sees and which holds up nothing from other sites. Other nodes refuse to open it for writing (`fs/src/running.rs`).
A writer that came first is not known to the others: [program-starts-beside-writer-on-another-node](program-starts-beside-writer-on-another-node.md).
**Test.** `tests/defects/saves/running-program-is-overwritten-from-another-node.sh` failed before, and passes now.
**Cost.** `Family` has one more variant, which changes a stored shape. On a site of several nodes, starting a program from the tree takes a round of the site log, and so does its end.
After a node has died, its programs' files give `ETXTBSY` until it is given up.
**Review.** By a tester, of the fix as it then was: Truncation from another node was refused, 15 rounds of run and overwrite met no false ETXTBSY, and the file was writable after a restart, or 10 s after a kill. `restore --version` still crashes a running program, as on start (restore-overwrites-running-program).
