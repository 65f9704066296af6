# L6: a far relay brings replaced bids back to a gateway's top bid

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** Bids of 100, 201, 102 and 203 were shown as 100, 201, 102, 201, 203.

**Cause.** A far relay's late frames are taken for news.

**Fix.** The gateway keeps what it has shown, and each relay's place in that. A frame is news if its relay has given the last that was shown (`internal/gateway/topmerge.go`).

**Options not taken.** To drop every bid that was shown before would drop a true fall to the runner-up. A frame's time says when its relay heard, so a far relay's old news is dated later. To follow one relay would be slower, and one whose node has strayed gives no sign.

**Failed attempt.** At first any relay took over when the foremost one's stream ended. A tester (a model) showed that one whose node had strayed then brought a replaced bid back for good.
Its frame must now be dated later (`TestARelayThatStoppedEarlyBringsNoReplacedBidBack`).

**Second fix.** Another tester showed that the feed then stayed on a bid that only a dead relay had given, if the other had missed both its rise and its fall. That relay looks like one that has strayed.
The gateway now subscribes to it again, since a new stream starts with what its relay serves, and a strayed one sends nothing (`TestTopBidsLeaveABidThatOnlyADeadRelayGave`).

**Cost.** A subscriber keeps two slots' frames. Once values have fallen, a relay that skipped the last frame is not believed for 400 ms, unless the others' streams end.
Frames have no number, so a relay that skips some can still be misplaced if a bid leads twice. The feed is right again 400 ms after bids stop, as far as the relays' clocks can order those frames.

**Tests.** `TestAFarRelayBringsNoReplacedBidBack` fails without the fix. `TestMergedTopBidsKeepTheirOrderAndEndOnTheTruth` has random frames, delays, reorgs and restarts.
