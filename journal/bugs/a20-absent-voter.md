# A20: a voter that was away vouches for slots that expired meanwhile

**Found** by an independent tester, a model, on unchanged relays. A voter was down while some slots were bid and expired, and came back with a longer `retention`. It said `unknown_bid`, and after another's wipe the lists were `200 []`.

**Cause.** It has deleted nothing, and so passes for a voter that keeps those slots. [A7](a7-longer-retention.md)'s fix asks only after a refill or a change.

**Fix.** A slot has lapsed once the voters that have not deleted it are no quorum (`records/ledger/lapsed.go`). Each relay looks at its start and whenever it deletes, stores the highest such slot, and from level 7 passes it on.
A wipe can then no longer hide it. A relay also looks before it says `unknown_bid` of an old slot.

**Tests.** `TestAVoterThatWasAwayVouchesForNoSlotThatExpiredMeanwhile`, whose voters now look after they delete, as running ones do. `TestARelayThatWasAwayFindsOutWhatHasLapsed`, and `internal/lab/aging`.

**Failed attempt.** At first a slot also lapsed if all who kept it were being refilled. A tester found that a restore of all then spread one voter's deletions (`TestOneVotersRetentionHasNotLapsedWhileTheOthersAreChecked`).

**Cost.** With `retention`, each relay calls each voter once a slot. A read-back of an unknown old bid takes one more round trip.
