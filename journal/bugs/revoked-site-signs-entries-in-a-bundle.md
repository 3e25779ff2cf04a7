# A stolen node's changes got in through a bundle, after its keys were revoked
Status: fixed

**How it showed.** The thief exported a bundle, and the office committed it.

**Cause.** A bundle's batches were checked only against the log key, which outlives a revocation. On a link it is the handshake that refuses
the thief.

**Fix.** Each part names its exporter by a node's certificate, and each batch is signed with that key (`trust/src/signer.rs`). `apply` refuses
batches from an exporter whose link it would refuse.

**Test.** `tests/defects/admitted/revoked-site-signs-entries-in-a-bundle.sh` failed before and passes now.
`a_signature_shows_its_site_and_generation_and_covers_one_message`.

**Cost.** The format of bundles changed. An honest bundle from before the revocation or the retirement is refused too; export again with the
new keys, or use `site rescue`.
**Review.** Run with a revoked and a retired exporter, at the primary and at another site that had heard. All four were refused, and nothing showed. A site that has not heard still lets the thief in: [member-passes-on-revoked-entries](member-passes-on-revoked-entries.md).
