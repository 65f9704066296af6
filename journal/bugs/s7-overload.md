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

**Cost.** With late timers a region stores as few as two or three bids a second, and a slot's last bid may wait 100 ms more.

**A relapse.** [C11](c11-two-winners-for-a-date.md)'s echoes made a header wait for more, which full cores made late. The same command on a busy machine, with the load about 30 ms late in each run:

| Build | Headers refused |
|---|---|
| 3726ff9 | 0 of 7,610 |
| That, with the fixes below | 0 of 12,710 |
| Just before the echoes (65ea5fd) | 3 of 7,602 |
| With them | 55 of 7,587 |
| Later builds, three runs | 105 of 7,617; 347 of 12,701; 1,088 of 12,695 |

The runs are too few to say whether the echoes explain all of the last row. They have since been taken out.

## Large bids with new blobs

**How it showed.** Fourteen builders with twenty blobs each of their own (`experiments/scenarios/private-blobs.toml`) stopped 15 relays on four cores: no bid was saved, and 90% of headers were refused.

**Cause.** Proofs were only part of it, since a build that skipped them collapsed too. Each of these added work just when there was too much:

- The window forgets a bid after 1.5 s, and passes over an upload after 200 ms. Once bids took longer than that, it held nothing back.
- A late bid was sent again, whole, to every region, about three times a second.
- An entry relay gave up on a neighbour's check after 150 ms and made it itself, while the neighbour's stayed in its queue for up to 12 s.
- A bid that failed cost its builder its credit, and its next bids were then checked outside the window.
- Each slot opened with 200 blobs sent ahead.

The rig added to it. The load and the shaper share the four cores, so the load ran 15 s late, and the shaper dropped most packets, gossip among them.

**Fix.** A scheduler that loses a large bid while its cores are full rations the region's bytes (`core/admission/ration.go`). An entry relay with full cores gives a large bid up to 2 s before it sends it again.
A relay that is behind with proofs lets bids with new blobs go on one at a time, and sends nothing for those that wait (`ingest/validation/backlog.go`). It drops a check whose asker has given up, and for a while takes no blobs ahead.

Each row is one run of seed 1, on a machine so busy that a proof took about 45 ms. In the last two the devnet's own process had nice -10, which kept the load on time.

| Build | Slots | Bids saved | Headers refused | Blocks delivered |
|---|---|---|---|---|
| Before | 4 | 0 | 289 of 320 | 0 |
| Before, with no proofs at all | 3 | 9 | 283 | 0 |
| The line for blobs alone | 3 | 10 | 332 of 450 | 0 |
| The ration and later retries alone | 6 | 0 | 248 of 323 | 0 |
| Both, nearly as they are now, in two runs | 6 and 4 | 5 and 5 | 163 of 404, and 244 of 441 | 2 and 1 |
| Before, load on time | 6 | 0 | 172 of 899 | 0 |
| **Both, load on time** | 6 | 38 | 15 of 906 | 5, each within 750 ms |

**Tests.** Each of these fails without its part of the fix: `TestARegionWhoseLargeBidsAreLostToFullCoresSendsFewer`, `TestARationLetsNoBidSlipPastAnUploadWhoseBytesAreLate`, `TestARationEndsOnceLargeBidsAreStoredQuickly`,
`TestALargeBidIsNotSentAgainWhileFullCoresExplainItsDelay`, `TestARelayThatIsBehindChecksTheBestBidsBlobsFirstAndShedsTheRest`, `TestAVoterDropsTheBlobsOfAnAskerThatHasGivenUp` and `TestASwampedVoterTakesNoBlobsAheadForAWhile`.

**Still open.** The ration starts only once bids have been lost, so the first slot of an overload got no block, and 1.7% of all headers were refused where the brief allows 1%. With the shaper starved too, about half still are.
Admission cannot tell which bids bring new blobs, so the best may be shed with the rest: `TestTheBestBidIsCheckedInTimeThoughEveryBuilderHasItsOwnBlobs`. None of this has been run on separate machines.

**Failed attempts.** A rest of 50 ms a millisecond, above. Proofs at nice 10 starved: 22 of 190 uploads were found valid, none was saved, and 18% of headers were refused.
A ration that went by bytes alone did little, since several bids were granted before the first had reported any. A rest after each late check gained nothing, and was taken out.

**Cost.** Under a full ration a region sends 0.5 MB a second, small bids wait behind large ones for up to 6 s, and a stalled upload holds the region for 1 s.
With full cores, a large bid whose holder is silent, but not yet taken for dead, is sent again up to 2 s later. A voter that took 1.5 s over a blob takes none ahead for 30 s.

The rest and the ration have since become [one measured window](../measured-window.md), whose tests are in `admission/gauge_test.go`.

## Rivals that came just before

A relay counted as behind only once a check had taken 400 ms. By then every rival's blobs were in hand, and the line could not put the best first.
It is now behind as soon as more listed builders' bids have new blobs in hand than it has cores. In `TestTheBestBidsBlobsAreCheckedInTimeThoughRivalsCameJustBefore` the best bid took 5.47 s, and now takes under 1.2.

`private-blobs` on five relays and two cores had a p99 of 5.2 and 4.6 s, against 5.5 and 5.4. One of the new runs refused 0.6% of headers and broke P5's rule of speed. All four were void, as the load ran seconds late, so they show little.

**Cost.** A relay with few cores more often sends a bid on only once it has all of it.

**Still open.** Checks that are in hand are never put off: `TestTheBestBidsBlobsOvertakeThoseInHand`.

## With turns

[Turns for the regions](s10-collapse.md#regions-take-turns) were tried, and undone. These are single runs of two slots of `private-blobs`, with five relays on two cores. Both were void, as the load ran 8 and 3 s late.

| Relays | Slots sold | Headers refused | Refused or over 200 ms | Final winners served everywhere |
|---|---|---|---|---|
| 7f0bca1f | 1 | 18 of 56 | 34 | Neither |
| With turns | 2 | 3 of 103 | 46 | After 0.9 and 1.2 s |
