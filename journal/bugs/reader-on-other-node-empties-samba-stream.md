# A reader on another node empties a stream that is being saved
Status: fixed

Found by an independent test of earlier fixes. The stream was emptied, and the write that followed was refused.

**Cause.** Each change of a stream claimed the file anew.

**Fix.** A client that has been let in is asked again only when it empties or removes a stream. No client is while its node's Samba has the file open for writing.

**Test.** `clients/reader-on-other-node-empties-samba-stream.sh`.

**Cost.** The node is not told of a stream's close. So a client that has written a file's stream before can write in place while another node has the file open.
