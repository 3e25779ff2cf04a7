# A dropped client's scratch file stayed under a marked name
Status: fixed

**Found by** a tester.
**How it showed.** A file that was to be deleted at its close was listed as unfinished at every site.
**Cause.** The node set it aside as the close began, so Samba's unlink found nothing under its name.
**Fix.** A dropped handle that deletes is broken off only when its descriptor goes, which is after the unlink.
**Test.** `tests/defects/reported/dropped-clients-scratch-file-stays.sh`.
