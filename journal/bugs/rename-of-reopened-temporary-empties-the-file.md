# A file from `mktemp` that is renamed over another before its close shows empty at other sites, and stays so after a crash
Status: open

**Found by** an independent test of the mount and Samba.
**How it showed.** What is left of rename-before-close-empties-the-file. The temporary file is made by `mktemp`, which closes it. A program then opens it, writes it, patches its header, and renames it over a drawing before it closes. The other site shows an empty drawing. The node is killed, and the empty one has the name at both sites. In the control the program creates the temporary file itself.
**Cause,** by reading. crates/fs/src/names/staged.rs saves the bytes as held. The hold's public version is the empty temporary file, and the rename carries that to the name.
**Fix.** None has been tried.
**Test.** `tests/defects/clients/rename-of-reopened-temporary-empties-the-file.sh`, which is expected to fail.
