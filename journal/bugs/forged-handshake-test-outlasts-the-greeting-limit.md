# The test of forged handshakes could take longer than a silent connection may stay open
Status: fixed

**How it showed.** `forged_handshakes_push_nobody_out_and_members_still_get_in` failed on a loaded machine after 207 s, with the slow member's connection closed.

**Cause.** The test was wrong. It began a live client for every packet that it passed on, and all of them kept sending their first packet again. Under load those
repeats crowded out the new handshakes. The node closes a connection that says nothing for 60 s, as it should.

**Fix.** The test makes 400 first packets before the member connects, sends each once, and waits for its answer. Its assertions are unchanged.

**Test.** Thirty at a time on one core: none of 30 runs had ended after 150 s before; 300 of 300 pass now. It still fails if the node never asks a client to prove its address.
A draft that shared one socket and counted distinct connection ids timed out in 1 of 90 runs. The likely cause, not confirmed, is two equal ids (they have 24 random bits)
or a dropped answer. Each packet now has its own socket, which rules out both.

**Cost.** None known.
