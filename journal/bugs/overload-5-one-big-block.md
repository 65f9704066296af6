# A large block was fetched five times over

**Found by** a tester (a model), on running relays.

**How it showed.** With 8 MB at 200 Mbit/s, relays that were not holders answered after up to 2.1 s.

**Cause.** The next holder was asked after a round trip and 70 ms, whatever the size, and each sent the whole payload into one link. A relay also waited for the payload though its answer had none.

**Fix.** A holder says how long its link needs for the payload, if that is over 70 ms, and no other is asked meanwhile unless it falls silent. A fixed wait would have delayed small blocks whose holder dies. An answer with no payload follows the news of the publication.

**Cost.** A holder that dies while it sends a large payload costs up to that time again. The first part needs level 9.

**Tests.** `TestNoOtherHolderIsAskedWhileOneSendsALargePayload`, `TestAHolderSaysHowLongItsQueueOfLargePayloadsTakes` and `TestAnAnswerWithNoPayloadWaitsForNone`.
