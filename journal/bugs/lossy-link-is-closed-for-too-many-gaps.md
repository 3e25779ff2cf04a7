# A fast link that loses a fifth of its packets is closed again and again
Status: fixed

**Found by** an independent test of failures that other systems have had.
**How it showed.** A model crosses a satellite link of 50 Mbit/s and 600 ms that loses a fifth of its packets. Whenever the link has reached its rate, the receiver closes it with "too many gaps in stream buffer". All that was in flight is thrown away, and the link starts from nothing. Only a log at the level `debug` says so. At 100 Mbit/s and 15% it was closed about every 9 s, and carried a sixth of its rate.
**Cause,** by reading. crates/net/src/link/quic.rs, `transport`, gives a stream a window of 16 MiB, which is 12,000 packets. quinn-proto 0.11.19 takes more than 1,024 separate pieces in one stream for an attack, and closes the connection (connection/assembler.rs, MAX_CHUNKS).
**Fix.** The receiver takes each piece from quinn as it arrives, and puts the stream in order itself (`link/reorder.rs`), within twice a lane's window.
**Test.** `tests/defects/public/lossy-link-is-closed-for-too-many-gaps.sh`.
**Cost.** A piece that waits behind a gap is copied once. The protocol is unchanged.
