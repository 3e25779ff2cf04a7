# A new site's first node hung before it had mounted
Status: open

**Found by** a developer who was repeating stories, at a load near 250.
**How it showed.** Once. The node logged "starting", and then nothing for 120 s, until the lab killed it. The next line would have been the mount's handshake, 0.2 s later.
**Tried.** 1,339 starts of a lone node at a load near 200, with a debugger ready for any that took 40 s. None did.
**Cause.** Unknown. It lies between `neighbours::find` and the mount, which includes opening the stores and the site log.
