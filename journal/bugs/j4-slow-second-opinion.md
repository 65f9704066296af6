# J4: staked slots go unsold when only one region's simulator is quick (open)

**Found by** a tester (a model), on five running relays. It came with the fix to [J1](j1-one-simulator.md), so it is **worse than v0.6.1**, which signs on one simulator's word.
The runs below compare with the build from just before that fix and others of the same day. v0.6.1 itself was not run.

| Simulators of 50 ms, in five staked Gloas slots | Unsold before | Unsold now |
|---|---|---|
| Healthy, or all five 300 ms slower | 0 | 0 |
| All but one 300 ms slower | 0 | 0, with 6 refusals that fail P5 |
| **All but one 700 ms slower, two seeds** | 0, 0 | **4, 4** |
| All but one dead | 0 | 5 |

**Cause.** A staked bid is acknowledged on its entry region's verdict, and P2 then forbids a lower header. Its own header waits at most 400 ms for a second region's verdict, and is then refused.
While better bids keep entering at the quick region, the leader is always one that lacks its second. No stake is lost.

**Not built.** Hold a staked bid as a pledge is held, so that it is not acknowledged and outbids nothing until it has both opinions. An older bid with both could then be sold.
That would not sell the last row, in which no bid ever gets a second.

**Not traced.** With healthy simulators, a staked bid took 234 ms to be everywhere at the median, where the earlier build took 195. Three pairs of runs on three busy cores agree.
The builds differ in more than this rule. With only the rule taken out, J1's page has 278 and 264 ms against 284 and 256, so the cause may lie elsewhere.

**Test.** `TestStakeIsSoldThoughOnlyOneRegionsSimulatorIsQuick` is expected to fail when the other regions take 700 ms longer, and passes when they do not.
