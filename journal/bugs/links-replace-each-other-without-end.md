# Two sites replace each other's links without end, and never turn to TCP
Status: fixed

**Found by** a whole run, in which `udp-that-only-shakes-hands` failed by chance. The code had not changed since before 0.3.0.
**How it showed.** A firewall passes QUIC's handshakes, and one more packet every 10 s. The vessel should turn to TCP after two failed links. In 90 s it had not, and nothing had crossed.
**Cause.** From the debug logs of slow plays. The office never takes the vessel's link, since its greeting is dropped. The vessel still hears the handshake's repeats, so it calls that link well for about 15 s.
By then the office tries UDP alone, and its link replaces the vessel's, which does not count as failed. The office hears nothing on its own link, and closes it after 5 s. The vessel has heard it, so that is no failure either. This repeats every 21 s.
**Fix.** A link that ends after 3 s or more without having carried a message counts as a failure of its transport. Both ends begin every link with one.
**Not chosen:** to tell the other end of a link that died unheard. A node that had only been paused would then blame UDP.
**Cost.** None on a path that works.
**Test.** `tests/defects/links/udp-that-only-shakes-hands.sh`, which showed in one of 31 plays without the fix. No test forces the order. Played only as far as the first crossing, on a loaded machine:

| | Plays | Median | Over 65 s | Longest |
|---|---|---|---|---|
| Before | 72 | 52 s | 5 | 83 s |
| After | 72 | 44 s | 0 | 65 s |
