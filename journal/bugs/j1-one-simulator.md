# J1: one simulator's word can spend stake (fixed)

**Found by** a tester (a model), on five running relays. One relay's `simulators` named a server that passes any block. An invalid block won there, 0.4 ETH of stake was lost, and the stake then stopped.
A valid block that does not pay the wallet would not stop it, so that loss could repeat. That case was not run.

**Cause.** Only the entry relay's simulator judged a block. No setting shows that a server is lax, so the [agreed settings](../agreed-settings.md) cannot cover it.

| Option | Verdict |
|---|---|
| Another region simulates each staked bid before it is stored, or called valid | An invalid block is never saved. But a crossing and a run are on every bid's path |
| The relay that signs simulates the leader | Two regions of five may lack the payload, every region runs every leader, and the run starts only once the bid leads |
| Relays probe their simulators with a block that must fail | It finds a server that passes everything, but not one with a narrow fault |
| **The nearest other holder runs the block as its copy comes, and nothing is signed without two regions' word** | Chosen. The others were judged on paper |

**Why `Valid` is no opinion.** A relay skips its run if it hears that the bid has passed elsewhere, and then says `Valid` itself. One lax simulator would so count twice for a bid that enters two regions. Only a relay whose own region ran the block speaks.

**Cost.** A staked bid is simulated twice. The second run takes no turn, since the line holds a bid back while a better one is valid, and a date may still name it.
A firm bid that only one region passes is still saved, and P2 then forbids a lower header. So a lax simulator can still cost a slot's sale, but no stake. Two regions that name one server count as two.

`gloas-stake` on five relays and a few shared cores, with simulators of 90 ms and no blobs. Two seeds of five slots, alternately, in ms. Every slot was sold, and no header was refused for want of an opinion:

| | Bid to everywhere, p50 | p99 | getHeader in the burst, p50 | p99 |
|---|---|---|---|---|
| Before | 200, 194 | 347, 344 | 47, 47 | 91, 79 |
| After | 206, 202 | 359, 346 | 43, 52 | 96, 86 |

Those were taken before relays agreed beside the copy, when a header's wait for proof hid the second run. The same runs afterwards, on a busier machine, against a build with the rule taken out:

| | Bid to everywhere, p50 | p99 | getHeader in the burst, p50 | p99 |
|---|---|---|---|---|
| Without | 278, 264 | 443, 432 | 11, 11 | 49, 69 |
| With | 284, 256 | 731, 421 | 11, 10 | 156, 71 |

The first run with the rule is much worse at p99, and we do not know whether the rule or the machine did that. A header for a bid that has only just come can wait for its second opinion.
With every Gloas bid made to take stake, 500 random seeds signed 12,926 such headers, and none broke `stake-seconded` or `available`. That change to the seeds was not kept.

**Tests.** `TestNoBlockIsSignedForOnOneSimulatorsWord` and three more stories, with six mutants. `TestASimulatorThatOverlooksAFlawCostsNoStake` shows it on running relays.

**On running relays, by a tester (a model).** Five relays, five staked Gloas slots, simulators of 50 ms behind a proxy, on three busy cores. One run each, beside the build from before this change and others of the same day.

| Simulators | Unsold before | Unsold now | Also |
|---|---|---|---|
| Healthy | 0 | 0 | Bid to everywhere at the median: 195 ms before, 234 now. Two more pairs agree. The cause was not traced |
| All 300 ms slower | 0 | 0 | |
| One hangs, and one is dead | 0 | 0 | Both refuse those regions' bids. Now P5 fails too |
| One hangs, and another's region is killed | 0 | 0 | 7 of 137 headers were refused or slow |
| All but one 300 ms slower | 0 | 0 | 6 refusals, which fail P5 |
| All but one 700 ms slower (two seeds) | 0, 0 | 4, 4 | P5 fails |
| All but one dead | 0 | 5 | By design |
| One passes anything, and a builder sends invalid blocks | 3 | 4 | Before, one was signed. Now none is in a header or in gossip, though `top_bid` shows them |

**Later.** A bid was acknowledged on one opinion, so a late second one left no header to serve. That was [J4](j4-slow-second-opinion.md).
J2, D20, X8 and X11 got only their own tests on running relays, and the `change-over` scenario, which sold 8 of 8 slots. E27 has still not been shown on running relays.
