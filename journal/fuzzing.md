# Fuzzing the parsers

Each target that is new since 694644c, and ten older ones whose input has changed, was given ten minutes at 0357c81f. Each had one worker, and ten shared seven cores.
The two for blobs were compared with go-eth-kzg in place of c-kzg, for this run only.

One failed, after 75 s: `core/message` found [E26](bugs/e26-cut-with-no-sequence.md).

| Package | Inputs tried |
|---|---|
| `cmd/tollgate` | `ParseList` 276,368 |
| `chain/beacon` | `Events` 525,665 |
| `chain/eth` | `AuthHost` 1,144,915, `CommonSubmission` 1,046,518, `GloasBlock` 1,063,594, `HezeBlock` 1,137,548, `LiftingChangesNothingThatIsDecoded` 839,189, `RequestAuth` 1,045,937, `SplitJSON` 1,045,967, `SplitSSZ` 639,175, `Terms` 1,209,927, `UsualTransactionsDecode` 1,333,611, `Validate` 600,868 |
| `chain/hydration` | `Dehydrated` 1,008,928 |
| `chain/kzg/proofs` | `CellsHaveTheLibrarysVerdict` 7,932, `WholeHasTheLibrarysVerdict` 109,400 |
| `chain/submission` | `AnAccountIsFoundWhereverTheRunsCutIt` 553,197 |
| `core/agreement` | `Merge` 4,349,182 |
| `core/auction` | `BeatenOn` 5,021,363 |
| `core/membership` | `APeersChain` 356,457 |
| `core/message` | `Messages` 227,364 |
| `gateway` | `TCPBid` 508,006 |
| `ingest` | `SubmitBlock` 440,133 |
| `ingest/stream` | `Message` 1,134,988, `Revocation` 1,301,736, `Upload` 1,184,865, `VerdictsPermit` 963,527, `WhichRoot` 1,281,415 |
| `ops/config` | `Load` 292,801 |
| `ops/slots` | `Restore` 1,127,640 |
| `payload` | `Expand` 4,872,779 |
| `payload/delta` | `Code` 226,833 |
| `payload/repairer` | `Parcel` 2,316,607 |
| `payload/store` | `EndsAreReadBackOverAnyEarlierContent` 1,337,531, `Volume` 1,377,085 |
| `payload/transfer` | `Messages` 193,785 |
| `records/preferences` | `Records` 1,371,512 |
| `serve` | `BidStreamHandshake` 250,666, `TermsIn` 483,529 |
| `web` | `AProxysHeaderNamesWhomTheLibraryDoes` 1,309,987 |
