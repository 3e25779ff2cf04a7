# Replacing a fairly full site's disks drops protected versions
Status: fixed

Found by an independent test of a site's nodes. Three disks were replaced in turn by ones of the same size. Each new node voted without some of the history.

**Cause.** A new node left half the headroom free when it copied protected history, and having no room for history was enough for a vote.

**Fix.** While a node catches up, protected history may take as much of its disk as the files, goes before all other history, and is required. The log says so if it does not fit. What a full disk at the site has rightly given up is not required, and nor, of a voter that has only restarted, are a user's own new versions. A new node takes unprotected history until its disk is tight, as an old one keeps it.

**Test.** `site/new-disks-drop-history`.

**Cost.** A disk that is too small for the protected history gets no vote until `hawser retention --release`.
