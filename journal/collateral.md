# Collateral

**Problem.** A simulator of 90 ms added 80 to 100 ms to every bid. Other relays serve a bid first and simulate it afterwards, on a deposit. They have one database, which a demotion changes at once. Here a relay may die with the only verdict.

| Question | Choice | What lost |
|---|---|---|
| Where does an unproved bid stand? | In its builder's lane, below the same bid once it has passed | The firm register, which cannot fall. A second set of lanes, which would double what a pull names |
| How is it withdrawn? | By a cut that sorts between pledged and passed bids of one sequence | A cut one sequence up. A voter's timer would then end a replaceable bid that had passed and been answered |
| What if its relay dies? | Every voter cuts it after 1 s | Another relay simulates it. That saves a bid whose builder got no answer, and will send it again. Not built |
| What bounds the loss? | A lien that each voter syncs before it votes to release an unproved block | Demotion alone, which needs a verdict or a conviction, and a partition can prevent both. A reservation before each slot's first pledge, which costs every builder a quorum's write a slot |
| May two slots share the collateral? | No | Sums. Quorums meet in pairs, so three bids could each fit beside another and pass the total |
| Which blocks qualify? | Those whose last transaction pays | Any. An import would then not show that a sold block had paid, and every beaten pledge would need its run |

Before Gloas a payment can fail in a valid block, so a beaten pledge is still run there, after the bids that can win.

## Mistakes

- The first draft withdrew a bid only at the relay that had pledged it. A second copy could fail sooner elsewhere, and its builder be told while the bid stood. Any covered bid that fails now cuts and forfeits.
- A lien named a block's highest bid, so a builder that had lowered it was said to owe too much. It now names the value that a Gloas block states, and before Gloas both ends of the range.
- A pledge that got no turn at a full simulator was told `unavailable`, where any other bid is told `overloaded`. Seed 750008002615 showed it at 61991b887.
- A builder could have ended its own simulation by hanging up.
- A follower with no links repeated its cut for ever, in 1 of the first 1,200 seeds.
- Those seeds had simulations of up to 700 ms in slots of 1.2 s. In two, a bid was still in line after its slot had ended, and got `unavailable`. In one flood an honest bid missed its 1.2 s. We shortened the simulations, and a [second reader](check-review.md#the-collateral-seeds) had them put back.

## Limits

A lien stays in the list of builders after it ends. That is about 200 bytes for each block that was sold before its verdict.
