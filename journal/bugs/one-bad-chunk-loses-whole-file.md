# One bad chunk cost the whole file when a node was replaced
Status: fixed

**How it showed.** A few bytes rotted in the only copy of a 20 MB file. After the server was replaced, none of it could be read. Making the index
again did the same.

**Cause.** A list was stored only with all its children, so one lost chunk took every list above it.

**Fix.** A node that copies a file stores an empty *stand-in* for a chunk that no neighbour can read. It reads as damaged, and is repaired like any
other. When the index is made again, a blob whose record cannot be read is entered at that place, by its own header or by the list that names its
neighbours. If a *list* cannot be read, a copy gets nothing under it, and the running node that has it is not removed.

**Test.** `tests/defects/bytes/one-bad-chunk-loses-whole-file.sh` failed before, and passes now. Also
`a_new_node_copies_the_rest_of_a_file_with_a_bad_chunk`, `a_copy_does_without_a_chunk_that_nobody_has_until_it_is_repaired`,
`an_index_that_is_made_again_keeps_the_rest_of_a_file_with_a_bad_chunk`, `an_index_that_is_made_again_keeps_what_is_under_a_list_that_cannot_be_read`.

**Cost.** Packs may hold stand-ins, so the data format is raised. An index that is made again may report damage in waste until the next sweep.

**Review.** An independent review ran one variant, with the pack's first 4 KiB and 256 KiB further on zeroed, headers included. After the replacement 18 of 20 MiB could be read. Making the index again was not tried.
