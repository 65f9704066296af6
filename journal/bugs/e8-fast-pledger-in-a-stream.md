# E8: a stream left out a builder that raised faster than it was simulated (fixed at level 7)

**Found by** a tester (a model), on running relays. It came with the fix of [M1](m1-stream-keeps-failed-pledge.md).

**How it showed.** When such a builder's last pledges failed, 15 of 15 streams closed with 1013 on a bid of 10, and had never sent its valid bids of 50 and up. A leader that lowered by 1% gave 100, 5, 99, 5.

**Cause.** Until its last message a stream sends only bids that have passed. A lane dropped each of those, since a later pledge had taken its place.

**Fix.** Each parent keeps its lanes a second time, without pledges, and streams read those. A vote for a bid that has passed needs it there, and pulls reconcile both. So freshness keeps P7 for streams as it does for headers.
The tester's streams now send 100, and then each bid from 54 to 74. The other sends 100, 99, 98, 97.

**Judged on paper.** Serving the last passed bid until the next pledge falls due needs no change to the wire. It fails once a simulation outlasts the gap between bids by about 200 ms.

**Failed attempt.** With the second lanes alone, the simulator still dipped. A bid that is lowered, or whose replacement takes 800 ms, is cut before the next has passed. So [the rule for the bid that a stream holds](n-stream-dips.md) stays, and now covers falls of up to 2%.

**A busy simulator.** Once the simulated queue was as the real one, a stream stopped at the tenth of 20 bids. Bids that had waited long went first, and each was cut before it passed.
A replaceable bid now earns no place by waiting once its builder has sent another.

**A regression.** A tester (a model) then saw streams send a lowered bid for 700 ms, since a pledge hid it from the rule that cuts such bids. That rule now reads both sets of lanes:
see `TestAStreamDropsALoweredBidWhileTheLowerOneIsSimulated`. So after a fall of over 2%, a stream shows the runner-up until the lower bid has passed.

**Tests.** `TestAStreamShowsABuilderThatRaisesFasterThanItIsSimulated`, `TestStreamsFollowABuilderThatReplacesFasterThanItIsSimulated` and `TestAStreamDropsAReplacedBidThoughAPledgeHidesItsReplacement`.

**Cost.** A pull names a lane twice while its top is pledged. A replacement that is dropped unread is answered when a later one passes, as without collateral. At level 6 the fault stays, since v0.6.0 votes on a pledge alone.
