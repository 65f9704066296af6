# A20: a voter that was away vouches for slots that expired meanwhile

**Found** by an independent tester, a model, on unchanged relays. A voter was down while some slots were bid and expired, and came back with a longer `retention`. It said `unknown_bid`, and after another's wipe the lists were `200 []`.

**Cause.** It has deleted nothing, and so passes for a voter that keeps those slots. [A7](a7-longer-retention.md)'s fix asks only after a refill or a change.

**Fix.** A slot has lapsed once the voters that have not deleted it are no quorum (`records/ledger/lapsed.go`). Each relay looks at its start and whenever it deletes, stores the highest such slot, and passes it on.
A wipe can then no longer hide it. A relay also looks before it says `unknown_bid` of an old slot.

That left the seconds between a deletion and the look. Now a holder whose audit could not pass its bids on syncs the lapse before it deletes them. So each holder keeps either the bid or that word, and no round trip is needed.
A refilled voter vouches for no old slot until it has heard one of any bid's holders.

The word first went in a field of level 7. At level 6, `internal/lab/aging` then denied bids or cut lists short in 7 of 48 seeds. It now goes as a tenure of no slots, which v0.6.0 passes over.

**Tests.** `TestAVoterNotesALapseOnlyOfBidsThatItCouldNotPassOn` and `TestARefilledVoterVouchesForNoOldSlotUntilItHasHeardWhatLapsed`. They replace a test that deleted bids behind repair's back.
`TestAVoterThatWasAwayVouchesForNoSlotThatExpiredMeanwhile`, whose voters now look after they delete, as running ones do. `TestARelayThatWasAwayFindsOutWhatHasLapsed`, and `internal/lab/aging`.

**Failed attempt.** At first a slot also lapsed if all who kept it were being refilled. A tester found that a restore of all then spread one voter's deletions (`TestOneVotersRetentionHasNotLapsedWhileTheOthersAreChecked`).

**Cost.** With `retention`, each relay calls each voter once a slot. A read-back of an unknown old bid takes one more round trip.
