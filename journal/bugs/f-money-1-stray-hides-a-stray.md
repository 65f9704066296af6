# f-money 1: accepting one stray accepts an earlier one that is not yet reported (fixed)

**Found by** a tester (a model), on running relays. It came with [the stake's history](../stake-history.md), and was never released. A small block from a left builder was accepted in the slot after it. A theft of 20 ETH just before it was then never reported, and the refill replaced it.

**Cause.** The history kept only the latest stray and the latest accepted, but strays are not found in order.

**Fix.** It keeps both as sets, and a resume accepts only those that are known.

**Not chosen.** Reporting no stray above a block that is still in doubt. A holder can find a missed payload to be a stray later still.

**Cost.** A note for each stray.

**Test.** `TestAcceptingAStrayAcceptsNoEarlierOneThatIsFoundLater`.
