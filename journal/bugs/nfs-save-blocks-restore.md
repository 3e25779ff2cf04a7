# A file that a workstation has saved through NFS cannot be restored while Ganesha keeps it open
Status: tried and failed

**Found by** an independent test of the connectors.
**How it showed.** A workstation overwrites a drawing and closes it. `hawser restore` then says that somebody is writing to it, also after 100 s. So what a workstation has destroyed cannot be put back, by `--version` or by `--at`.
**Cause.** Ganesha keeps a descriptor for writing long after its client's close, and any such descriptor refused a restore.
**Fix.** Letting such a descriptor refuse nothing [spliced two versions](restore-splices-file-that-workstation-writes.md). Replacing the file once all its writes were saved [went ahead under a workstation that still wrote](restore-goes-ahead-under-writing-workstation.md), against P83. Both were undone.
**Test.** `tests/defects/connectors/nfs-save-blocks-restore.sh`, which is expected to fail.
