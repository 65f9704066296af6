# One distant builder made bids heavy in every region

**Found by** a tester of the window (a model), on running relays of 370ca5ce.

**How it showed.** A builder 150 ms from its relay sent 1.2 MB every 300 ms. A rival's bids of 100 KB in another region then took 415 to 444 ms at the median, and not 140. Only 17 to 21 of 45 were saved.

**Cause.** One region's own slowness was taken for the network's, in two places. Up to 200 ms of upload counted towards heaviness, which is told to all regions. And worse-placed regions went by a better-placed one's delay, whatever their own launches showed.

**Fix.** For heaviness an upload counts for no more than its copies. It still counts in full for the gap. Another region's delay is ignored while this one's latest launch was 100 ms quicker than the backlog explains.

**Tests.** `TestOnlySlowCopiesMakeABidHeavy`, `TestARegionWhoseOwnLaunchIsPromptDoesNotGoByAnothersDelay`, and the starved rival in `TestARegionYieldsToABetterPlacedOneThatKeepsUp`, which had 5 grants and now has over 30. On running relays the rival takes 129 to 133 ms, and all 45 are saved.

**Failed attempts.** These are p99 of `osprey-staked` on small machines, in the model.

| Option | Result |
|---|---|
| Another's delay counts for no more than this region's latest | 578 ms over seven seeds, against 500. That build also had the next row's change |
| A leader is not waited for once it is 50 ms slower, as before the window, and not 100 | 971, 518, 572 and 482 on four seeds, against 728, 525, 572 and 422. So 100 stays |

**Cost.** These are means of `simulate kestrel --slots 2`, at p50 / p99 in ms, before and after b03e9397, which has three other fixes of the window too. On small machines one seed's p99 moves by up to 230 ms either way.

| Workload | `--fast`, three seeds | Small machines |
|---|---|---|
| `osprey` | 155 / 194, and the same | 250 / 489 and 252 / 479, on nine seeds |
| `osprey-full` | 189 / 256 and 189 / 259 | 461 / 920 and 483 / 861, on three |
| `osprey-staked` | 252 / 320, and the same | 333 / 511 and 335 / 538, on six |
