# Blocks that one simulator passed filled all the others (fixed)

**Found by** a model, in the simulator's seed 10000000010, once second opinions had been made to load the modelled simulators.

**How it showed.** Forty builders sent 46 blocks of stake a second, which only their own region's simulator passed. Another region's sound bid took 3.7 s to pass, and proposers got an older one.

**Cause.** A second opinion takes no turn in a line, and one that does not come is asked of every region. So every simulator ran every such block, ahead of its own region's bids.

**Fix.** A relay rations the builders whose last block it refused. They share one run at a time in the region, and the asks that are left out come again. One pass ends that.
At first the builder that asked most took nearly every such run, and a tester (a model) saw a sound bid of a builder with one refusal take 2 s. A builder with fewer refusals than the last to have a run now goes at once.

| Option | Why not |
|---|---|
| The entry relay asks again for only a few bids | The first seconder would still run them all |
| Ration the region that asks | Its sound bids would wait with the rest |
| Second opinions wait in the line's lesser lane | It needs a round trip to the desk, and a sound block could wait there for 2 s |

**Cost.** After two refusals in a row, a builder's next sound block may be left to another region, which is about 200 ms later. Each builder still gets one free run at each holder.

**Tests.** `TestBlocksThatOneSimulatorPassesFillNoOther`, `TestOneBuildersRefusedBlocksDelayNoOthersSoundOne`, and two mutants. Seeds 10000000000 to 10000000099 pass.
