# `P7-stands` failed on a suspect's bid (a fault of the check)

**Found by** seeds 1500041010044 and 1500041000518 at c3ed6385, and 1500077000154 at b215cb4f. In each a relay passed over a stored bid, whose builder it held suspect.

| Seed | What happened |
|---|---|
| 1500041010044, 1500077000154 | The builder's last block was invalid, and a quorum's nodes had said so. In the first the other relays knew 2 to 8 ms later |
| 1500041000518 | The block was valid, but the nodes of two regions of three had yet to import it, and the chain went on with another proposer's |

P7 passes over a suspect's bid, and a builder is [suspect](../../docs/dev/chain.md#judging-a-payload) from when a quorum's nodes lack its payload. So each answer kept the promise.
The check asked something else: that the block be invalid, and that every running relay know. No relay can be sure of the second, since one that is cut off never knows.

**The product is unchanged.** It could meet the old check only by refusing in place of passing over, which sells nothing. The check now goes by the promise, and the three seeds passed it at their commits. [A second reader](../check-review.md#second-reading-of-suspects-a34-x8-and-short-slots) then took out its allowance for news of an import.
