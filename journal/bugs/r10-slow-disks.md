# R10: headers are refused just after slow disks have recovered

**How it showed.** With disks that took 2 s a sync, 172 headers were refused, 53 of them after the fault had ended. With 4 s slots and 10 s of that fault, `default` refused 10 of 208.

**Cause.** A voter votes in a slot only once its disk says that it may have. That record is written as the slot's auction opens. A sync that began under the fault
still takes its 2 s. Until a quorum's have ended, a signed block could not claim its slot, so the refusal is right.

**The part that cost sales is fixed.** A voter said only that it was stuck, and relays then refused every slot. A node may announce the next slot as this one begins. So disks that stalled just then
refused a proposer who asked half a second later, though its own slot had long been recorded. A voter now says in which slots it is stuck.

**The rest is a limit.** It costs a sale only if the record takes from the auction's opening until the proposer asks. That record is two syncs, and a bid may wait for three.

**Failed attempt.** A build recorded one slot ahead. It passed 400 seeds, but a quorum that rebooted in an instant lost two auctions where it now loses one (`TestAQuorumThatRebootsInAnInstantLosesOnlyTheOpenAuction`).
Nor did it help the first slot after a start.

**Tests.** `TestASlotIsSoldWhileEveryDiskIsStuckOnTheNext` catches a mutant that refuses as before. `TestHeadersAreSignedASecondAfterSlowDisksHaveRecovered` is expected to fail.
