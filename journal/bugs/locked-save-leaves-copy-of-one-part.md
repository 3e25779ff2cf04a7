# A save under a lock leaves a copy of one part of a shapefile
Status: open

**Found by** a tester.
**How it showed.** A program locked a table while another site saved the layer. It wrote the table and closed it. The conflict copy was that table alone.
**Cause.** Not traced. It does not show if the lock outlasts the draft, so the other site's parts are probably shown before the draft is sealed, and the parts that it was read with are not carried.
**Test.** `tests/defects/imported/locked-save-leaves-copy-of-one-part.sh`, which is expected to fail.
