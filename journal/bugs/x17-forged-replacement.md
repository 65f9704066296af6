# X17: a forged bid withdrew a true one

**Found by** a reader of the code (a model).

**How it showed.** A replacement got `bad_signature`, and the stored bid was cut all the same. So a key file, which cannot sign bids, could withdraw them.

**Cause.** The auction takes a replacement on its trace, and the signature was checked only if the bid was fetched.

**Fix.** A stream checks the signature before it hands over a replaceable bid (`internal/ingest/replacing.go`). If the trace has none, it fetches the upload first. A gateway spares it that by reading a JSON body to its end.

**Failed attempt.** The first build checked every bid as it was read. With the `replacing` scenario on three cores, far more than they can carry, 15,227 of 28,767 bids then had no answer, where none had before.
Now a stream's bids are checked at most every 10 ms, and only the latest on each parent.

**Second fix.** A tester (a model) showed three faults of the first on running relays.

- A forged bid that a signed one followed went on unchecked. If the signed one was refused early, the forged one cut the stored bid. Such a bid now never reaches the auction. It gets `replaced` once its replacement's answer promises that, and otherwise a refusal.
- Every bid with no signature in its trace was fetched, oldest first, so a lowering took 2.3 s or was dropped. Only the latest is now.
- A bid that was refused here had no verdict, and one that waited was not in flight.

**Cost.** A replacement may wait those 10 ms. A signed bid that is refused for its block still replaces.

**Tests.** `TestAForgedReplacementNeverReachesTheAuction` fails without the first fix, and `TestAForgedReplacementIsHeldBackThoughTheNextIsRefused` and `TestOnlyTheLatestUnsignedReplacementIsFetched` without the second.
