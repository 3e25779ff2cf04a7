# A shell works on in a folder that another site has moved out of a private one
Status: open

**How it showed.** Kari closed her folder, and her shell went into `bid` there. Ola had moved `bid` into the open at sea. After that had arrived, he read a file that her shell made. It is what is left of K61.
**Cause.** A directory is guarded by the first save in it, or by an open for writing. A `chdir` is neither, and with cached names it does not reach the node at all.
**Ways to mend it.** A site could guard each directory that its kernel still knows, when a move takes that from behind a barrier unpassed. But then any `find` decides whether a move stands.
It could look in `/proc` for programs that stand there, which misses hidden ones. The sound way is a rule: closing a folder overrules every move out of it whose author had not seen that and could not pass it.
That needs the folders above a thing when its move is replayed, in the rules and in the simulator's reference.
**Test.** `tests/defects/access/shell-works-on-in-folder-moved-out.sh`, which is expected to fail.
