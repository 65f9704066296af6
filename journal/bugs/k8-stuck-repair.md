# K8: one bid that could not be repaired held back all older ones

**Found by** the project's own notes, and then a tester of repair and seats (a model), on running relays of 5c96102.

**How it showed.** One bid's last copy could not be read. A wiped voter's refill stopped at that page, and a second lost disk cost 718 and 772 of 1,800 bids. No seat moved either.

**Cause.** There was one audit at a time, and it did not end while any of its bids was short. A voter with anything pending wanted no move.

**Fix.** A page whose copy times out is set aside, and tried again after all that is due. Each try starts with other bids. A page that restores nothing four times counts as stuck: it stays pending and keeps former voters as sources, but holds back no move.

**Tests.** `TestBidsThatCannotBeRepairedHoldBackNoOthers`.

**Failed attempts.** The first version called repair whole while a page that had been set aside was being tried again, which would have let a former voter go too soon. `TestRepairIsNotWholeWhileAPageThatWasSetAsideIsUnderWay` shows that.

**Cost.** None measured.
