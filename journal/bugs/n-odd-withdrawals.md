# One node's other withdrawals cost the envelope and the stake

**Found by** a tester of the core (a model), on running relays.

**How it showed.** In Gloas one voter's beacon node announced the right parent with other withdrawals. The quorum's auction was served, but in about half of the slots
the proposer's block got `block_mismatch` at every relay. No envelope followed, and the stake paid.

**Cause.** A Gloas block does not show its withdrawals, so it fitted both auctions. Each relay took the first by hash, and a block unlocked only the bids of that one.

**Fix.** A block carries every auction that it fits and whose proposer signed it, and unlocks its bid in any of them (`serve/authenticate.go`, `core/delivery/block.go`).
A relay that finds the very bid under an auction that it has not heard of answers `unavailable`.

**Tests.** `TestAGloasBlockFitsEveryAuctionOfItsProposerThatDiffersOnlyInWithdrawals`, `TestABlockUnlocksTheBidOfAnyAuctionThatItFits`, `TestABlockIsForwardedUnderItsBidsKey` and
`TestAGloasBlockIsNoMismatchForAnAuctionThatIsNotKnownYet`. The simulator gives half of its Gloas blocks a twin auction, and has a mutant for it.

**Failed attempts.** Letting the seal alone decide was judged on paper. It does not name the proposer, so a validator that one wrong node names could have unlocked the real auction's bid.

**Cost.** None. The wire is unchanged.
