# A restored site listed a conflict copy that it could not find again
Status: fixed

**Who found it.** An independent run of 12,000 new simulator seeds at ffea39cb, in seed 55006535.
**How it showed.** Several sites had settled one conflict alike, so the file had equal forks. A site was restored with a draft on them, which it dropped once its own entries were back, while another draft held the file's changes back.
After the next `resolve` there, the copy was listed under one name and located under another.
**Cause.** When a draft is dropped, each face whose version is no longer here is replaced by that of one with the same bytes. Three equal forks all came to one version, so three faces shared an inode number.
**Fix.** `Tree::drop_draft` keeps one face for each version. It costs nothing.
**Test.** `tools/sim/tests/histories/seed-55006535.ron`
