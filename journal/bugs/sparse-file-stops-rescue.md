# A sparse file filled the disk that a rescue wrote to
Status: fixed

**Found by** an independent test of the operator's tools.
**How it showed.** A vessel's unsent work is a report and a sparse disk image, a few bytes in all. `site rescue` writes the image's holes out as zeros, fills the stick, and deletes the archive. Nothing is rescued, and a retired site refuses to remove the image. In the control the image has no hole.
**Cause.** crates/node/src/control/rescue.rs, `Archive::add`, sends every byte, though `import` reads sparse entries. Nor does crates/hawser/src/fleet.rs leave holes.
**Fix.** Each 4 MiB of zeros is left out, in GNU tar's sparse format. Holes in the archive would not have helped on exFAT.
**Test.** `tests/defects/operator/sparse-file-stops-rescue.sh`.
**Cost.** An archive with such a file needs a reader that knows the format, as GNU tar, bsdtar and `hawser import` do.
