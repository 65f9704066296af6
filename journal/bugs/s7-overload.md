# S7: under heavy bids, relays refused headers and saved nothing

**Found by** the project's audit on 40 machines, and then by a tester (a model) on one machine.

**How it showed.** With 15 relays on four cores and 2,000 rising bids a second, 196 of 12,632 header requests were refused. On 40 machines one relay once saved nothing and refused headers for 9 s.

**Cause.** The window counts bytes, and these bids have few. So schedulers went on granting them with the cores full, and each one that is stored costs every relay CPU. Proofs of the winner then came late.

**Fix.** A scheduler whose timers are late rests after each bid that leaves: 200 ms for each millisecond past the first, up to 400 ms. A bid that stays on top waits a quarter of that.

| On four shared cores | Bids replicated a slot | Headers refused | Bid to everywhere, median |
|---|---|---|---|
| No rest, four runs of 6 or 8 slots | 58 to 61 | 0.6%, 2.2%, 2.4% and 5.8% | 371 to 509 ms |
| 50 ms a millisecond, 6 slots | 48 | 0.1% | 310 ms |
| **200 ms a millisecond**, 20 slots | 36 | 0 of 12,620 | 258 ms |

**Tests.** `TestASchedulerWhoseTimersAreLateGrantsFewerBids` fails without it. The simulator's timers are never late, so it could not have found this.

**Still open.** Nothing counts the CPU that blobs' proofs take. Fourteen builders with twenty blobs each of their own (`experiments/scenarios/private-blobs.toml`) still stop 15 relays on four cores:
none of 52,800 bids was saved, and 91% of headers were refused. That load asks for more proofs than the cores can do, and its bids had 2.9 MB like those of the 9 s, so this is the likely cause of those. It has not been shown on separate machines.
Proofs are checked in the order of asking, also for bids that have been beaten. `TestTheBestBidIsCheckedInTimeThoughEveryBuilderHasItsOwnBlobs` shows the backlog.

**Failed attempts.** The second row. No fix for the proofs was built. Running them at a low priority was passed over, since other programs could then hold bids up.
The next thing to try is to drop the checks of a beaten bid, and of a blob whose asker has given up.

**Cost.** With late timers a region stores as few as two or three bids a second, and a slot's last bid may wait 100 ms more.
