# The model's kestrel burst is near its limit (open)

`TestKestrelBurstReachesEveryRelay` wants a p99 under 250 ms on 20 small machines. At 4e96b989e it failed with 1 set of dice in 8, at 268 ms.

With eight other seeds (`simulate kestrel --relays 20 --slots 2 --set network.loss=0.0 --seed N`), bids and headers are slow together:

| Header p99, ms | 12 to 13 | 34 to 35 | 66 | 91 |
|---|---|---|---|---|
| Bid-to-everywhere p99, ms | 228 to 242 | 270, 296 | 330 | 390 |

That suggests queues for the cores of some relays, but no run was traced. Nothing was changed.

`TestASlotSellsOnFullCoresOrInterfacesAndTheNextIsAsFastAsEver/too_few_cores` had failed with 2 sets in 16 before launches were paced by one window. It passed with 32 of 32 at the same commit.
