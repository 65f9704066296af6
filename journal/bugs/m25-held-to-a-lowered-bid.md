# M25: a builder was held to a bid that it had tried to lower (fixed)

**Found by** two testers (models) on running relays, and by reading every refusal of a replacement.

**How it showed.** A builder stored 100, and sent 10. That got `stake_refused`, and relays went on signing the 100. v0.6.0 does the same.

**Cause.** Only an offer that reached its lane replaced anything. These never did:

| Refused by | For |
|---|---|
| The relay | The stake, the proposer's cap or terms, the bid's type, or the builder's listing or cap |
| The auction | A parent that was abandoned and came back, a relay that was cut off, or too many replacements in hand |
| The login | `builders remove`, which ended the gateway's streams |
| The stream | A later offer that hid it, and was then refused. It got a false `stale_sequence`. That was never released |
| The gateway | A type or version that is not offered, or a dehydrated item that it lacked, as after its restart |

**Fix.** A builder is held to no more than its latest offer. Every such refusal goes through `admission`, and `lanes` cuts the earlier bids that are worth more, even those that arrive after it.
A removed builder may log in, and do only that, while it has a lane in an open auction. A gateway sends the trace of a replacement that it must refuse. The lowest hidden offer gets a turn of its own.

Nothing is lowered once the auction has closed, or by a request that is turned away before its signature is checked: one that cannot be read, or has no room.

**Judged on paper.**

- Let a refused offer replace every earlier one. Builders that raised past `max_stake_bid` would then leave the best slots with no bid.
- Withdraw a removed builder's bids. P7 allows that only for a ban.

**Tests.** `TestARefusedLowerBidEndsTheHigher` on running relays, `TestARefusedReplacementEndsOnlyABidThatItLowers`, `TestARefusedReplacementEndsAHigherBidThatLandsAfterIt`,
`TestALowerBidThatTheGatewayRefusesStillReachesTheRelay` and `TestARefusedReplacementHidesNoLowering`.

**Cost.** A proposer loses the higher bid, and gets no lower one in its place. A refused replacement takes the protocol's lock, and a gateway's own refusal of one waits for a relay's answer.

**What the first fix missed.** A third tester (a model) showed four gaps on running relays.

- The refusal came before any quorum had the cut, so a cut-off or a crash lost the lowering. A final refusal now waits for the cut's votes, and for a quorum's news since the offer came. After 2 s it is `unavailable`.
  See `TestALoweringIsRefusedForGoodOnlyOnceAQuorumHasItsCut`. So a refused replacement is answered at least a round trip later.
- A gateway guessed which flawed bids were lower, by the last that it had sent. It now sends every such trace, with a flag that says that it has no block. A relay on v0.6.0 offers no `void`, and is sent none.
- A refused raise made the relay forget a refused lowering before it. A lane now keeps each that is below all later ones.
- A hidden offer got its turn though the refused one had lowered it, and was served for a moment.
