# J4: staked slots go unsold when only one region's simulator is quick (fixed)

**Found by** a tester (a model), on five running relays. It came with the fix to [J1](j1-one-simulator.md), so it was worse than v0.6.1, which signs on one simulator's word.
The runs below compare with the build from just before that fix and others of the same day. v0.6.1 itself was not run.

| Simulators of 50 ms, in five staked Gloas slots | Unsold before | Unsold with J1's fix |
|---|---|---|
| Healthy, or all five 300 ms slower | 0 | 0 |
| All but one 300 ms slower | 0 | 0, with 6 refusals that fail P5 |
| **All but one 700 ms slower, two seeds** | 0, 0 | **4, 4** |
| All but one dead | 0 | 5 |

**Cause.** A staked bid is acknowledged on its entry region's verdict, and P2 then forbids a lower header. Its own header waits at most 400 ms for a second region's verdict, and is then refused.
While better bids keep entering at the quick region, the leader is always one that lacks its second. No stake is lost.

| Option | Verdict |
|---|---|
| The entry relay calls the bid valid only once it has both opinions | Every healthy bid would pay a round trip to the second region. Not built |
| It does so only after a late opinion | The first late bid still costs its slot. Not built |
| **Each voter keeps the bid out of its register until it has both, as if it lacked a receipt** | Chosen. Verdicts travel beside receipts, and dates lapse as they do for slow disks |

A bid that only one region passes is now refused, so a lax simulator no longer costs the slot. The last row above still sells nothing, since no bid ever gets a second.
The check before signing stays, for bids in an earlier release's checkpoint. In the simulator a builder's answer comes up to 70 ms later than a plain bid's, as its farthest voter hears by way of the second region.

`gloas-stake` on five relays and busy cores, with five slots, no blobs, simulators of 50 ms and `relay.simulator_lag`:

| Lag | Build | Seeds | Sold, of 5 | Share of the best bids | Failed |
|---|---|---|---|---|---|
| 700 ms | Before | 6721 | 1 | 19% | P1, P5 |
| 700 ms | After | 6721, 6726 to 6728 | 5 each | 88 to 90% | P1. One also P5, with 3 of 165 headers refused or slow |
| 700 ms | After, while other work took the cores (void) | 6722 to 6724 | 5 each | 88 to 89% | P1, P4, P5 |
| 300 ms | After | 6725 | 5, and 4 in such a void run | 94% | None |

**What still fails** at 700 ms is P1's rule of best bids, as it did before. A slow region's simulator runs its own bids and, once a second is late, everyone's. It falls behind and refuses some of its own.

## Why healthy staked bids were 40 ms slower

It is mostly not the second opinion. Four builds ran side by side on seeds 6753 to 6755. These are medians of the time to be everywhere, in ms:

| Build | | | |
|---|---|---|---|
| v0.6.1 | 219 | 199 | 250 |
| One opinion is enough | 244 | 234 | 268 |
| **Two opinions** | 262 | 242 | 280 |
| Two, with every holder asked at once | 263 | 252 | 295 |

The second opinion costs 8 to 18 ms, and asking more regions gains nothing. The rest is the bid's date. On seed 6754, from v0.6.1 to the build with one opinion, a bid was valid after 67 and 70 ms and saved after 205 and 214, but visible after 172 and 211.
A date now leaves time for [voters' words](../beside-the-copy.md) to go ahead, and a simulated bid's `Valid` starts late. In return a header request in the burst waited 11 ms, where it had waited 46. That was not changed.

**Tests.** `TestStakeIsSoldThoughOnlyOneRegionsSimulatorIsQuick`, and two more mutants.
