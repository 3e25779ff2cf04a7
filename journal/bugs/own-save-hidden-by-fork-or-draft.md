# A site's own save was out of sight for a while, in three more ways
Status: fixed

**How it showed.** Seeds 1900032487, 1900032248 and 5002862 of the simulator. Nothing was lost.
**Cause.** In the first, a fork of the save had become a backup whose bytes were on their way, and only the save's own branch was looked at for a stand-in. In the second a restored site dropped a draft, although the version with its bytes was behind a newer draft. In the third another site had saved over that version, and made a backup of its own, which was still on its way.
**Fix.** A file stands in for the backup of any version that descends from it (`freeze_files_backed_up`). A draft is not dropped while a newer one hides its bytes (`may_drop`), or a backup beside it is incoming.
**Test.** `a-fork-becomes-a-backup-while-the-trunk-is-incoming.ron`, `a-dropped-drafts-bytes-are-behind-a-newer-draft.ron` and `a-dropped-draft-has-gone-on-as-an-incoming-backup.ron` failed before, and pass.
**Cost.** None known.
