# A retired site goes on confirming saves that reach nobody
Status: open

**How it showed.** docs/fleet.md admitted it, and a script showed it at e917f73. The site's status did not say that it had been retired.
**Cause.** By the documents: other sites refuse its links, and it is not told why.
**Fix.** None yet. [A superseded site](superseded-site-confirms-saves.md) is told, and refuses saves from then on.
**Test.** `tests/defects/admitted/retired-site-confirms-saves.sh`, which is expected to fail.
**Cost.** None.
