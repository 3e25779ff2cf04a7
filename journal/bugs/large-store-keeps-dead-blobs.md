# At 40 TB, a round of reclaiming would leave a fifth of the dead blobs
Status: fixed

**How it showed.** By calculation, and not in a run.
**Cause.** The marks of all chunks went into one Bloom filter of at most 256 MiB, which imagines one mark in five at that size.
**Fix.** The chunks are swept in slices of their names, each small enough for the filter to imagine one mark in 400. The lowest lists are read again for each slice.
**Test.** `a_store_with_too_many_chunks_for_its_marks_is_swept_clean`, with a filter of 128 bytes. It fails with one slice, and passes now.
**Cost.** Beyond 8 TB, one more pass over the index and the lists for each further 8 TB. Not measured at that size.
**Review.** An independent review read the change and found no fault. It ran no variants.
