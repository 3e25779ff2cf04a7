# Libreoffice cannot open guarded file
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** Kari has a specification open in Bergen. On the vessel's mount Ola opens it with LibreOffice. Without a guard he gets it read-only. With a guard he does not get it at all: loading fails with "type detection failed", and nothing says that it is in use.
**Harm.** Calls fail. engineers.md says "your program is told that it is in use, and can open it read-only". Only an explicit read-only open works.
**Cause, by reading.** Crates/fs/src/in_use/guard.rs answers ETXTBSY, for Samba's sake. LibreOffice opens for reading and writing first, and tries again read-only only after "access denied" or a locking violation (its StillReadWriteInteraction). It takes ETXTBSY for neither.
**A way to mend it.** Answer programs other than Samba with EACCES. Needs libreoffice-writer and python3-uno, and drives it without a window. The control has no guard.
**Test.** `tests/defects/public/libreoffice-cannot-open-guarded-file.sh`, which is expected to fail.
