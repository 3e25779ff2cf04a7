# Importing again over lost bytes mended nothing, and succeeded
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** With a pack gone, `import` and `--mirror` exited 0, and the files still gave `EIO`.

**Cause.** A file with the same size and times was passed over with no look at its bytes.

**Fix.** Both now read a small file's stored bytes, and a large one's lists of chunks, and store the source's again if those are bad or any damage is known. A bad sector inside a large file is mended once a read, `verify` or `--compare` has found it.

**Test.** `tests/defects/commands/import-over-lost-pack-mends-nothing.sh`.

**Cost.** A repeated run reads up to 256 KiB, or the lists, of each unchanged file from the node's store.
