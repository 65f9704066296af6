# Spacing a simulator's runs

**Problem.** With 60 rising bids of 100 million gas a second, the best should be valid within two simulations' time at p99. [It took about two and a half](simulating-once.md#sixty-rising-bids-a-second).
Times are in ms, from when each best bid was due until it or a better one was valid at its relay. A run is four slots of `executed-burst`, with 256 such bids, timed by [`stages.py`](../experiments/simulation/README.md).

| Stage before the change: go-ethereum on 32 cores, three runs | p50 | p99 |
|---|---|---|
| Waiting for a grant | 2 to 4 | 28 to 68 |
| The upload | 3 | 9 to 15 |
| Quick checks, and the line | 5 to 9 | 58 to 120 |
| The simulation | 100 to 110 | 146 to 170 |
| One with no other beside it | 85 to 86 | 119 to 124 |

The line was the worst stage that a relay controls. It filled its two or three places at once, so they came free at once, and a bid that just missed them waited for a whole run.

**Choice.** Once half of the places are taken, the rest open at even steps until the oldest block should end.

| Running relays on four cores, slots of 4 s, and a mock that carries three: p99 | Blocks of 90 | Blocks of 170 |
|---|---|---|
| Before | 182, 178, 182 | |
| **Spacing** | 162, 164 | 310, 297 |
| A builder whose uploads are quick may have 12 unproven bids, not 6 | 181, 198 | |
| Both | 198, 168, 162 | 385, 386 |

We had guessed that the limit of six kept the freshest bid out of the line. Lifting it gained nothing, and cost a slower simulator 80 ms, which is not explained. It is kept as a patch.
Modelled `osprey` with a simulator of 90 ms lost nothing by both: 250, 248 and 248, against 249, 253 and 254.

| go-ethereum on 32 cores | p99 | The slowest of the slots' winners | A simulation alone |
|---|---|---|---|
| Before | 302, 275, 220, 216, 207, 222 | 254, 198, 139, 163, 135, 175 | 85 to 86 |
| Both, in slots of 7 s | 203, 235, and 828 in a void run on a starved host | 158, 186, 483 | 88, 92, 102 |
| Both, and a wait for a place weighs twice in choosing the limit | 251, 219, and 601 on a busy host | 172, 133, 261 | 92, 86, 104 |

**The target is met with the mock, and missed with go-ethereum,** at 2.3 to 2.6 simulations. There the gain is within the runs' spread, and spacing was not timed by itself.
A simulation among others takes 1.7 lone ones at p99, which leaves the relay about 25 ms for the grant, the upload and the line.

No best bid was refused on 32 cores. On four, which the engine shares with the relays and the builder, and with slots of 6 s, the load falls about a second behind. In five of ten such runs some winner got `past_slot`.
In one of those, with both changes, two bids got `overloaded` and the checker failed P1. Which of its rules failed was not kept.
