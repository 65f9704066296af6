# T14: a relay that was back from a cut sold a blocked builder's bid (partly fixed)

**Found by** a tester of the core (a model), on running relays.

**How it showed.** A builder whose saved bid was the best was blocked while one relay was cut off. For 35 to 250 ms after the cut healed, that relay served the bid, and the proposer got its payload.
The others refused. After an unblock it gave a final 403 while the others served.

**Cause.** A header was judged by the relay's own list, whatever its age. Gossip recovers sooner than that list.

**Fix.** If the list's lease is over, or a read of it is over 800 ms overdue, a header waits up to 500 ms for a new read, and is otherwise `unavailable`.

**Tests.** `TestARelayThatMissedABlockInACutServesNoBidOfThatBuilder` failed 4 times of 4 without the fix. `TestAListThatWasOutOfTouchIsRefreshedOnDemand` has the rule.
The tester's three cases pass: a voter after 7 s, a follower after 2 s, and the unblock.

**Failed attempts.** The first build waited for a read to fail. A follower's takes 2 s, so after a cut of 2 s it still served the bid in 5 slots of 6.
A limit on the list's age alone was considered. A follower whose voters are dead has a sound list that is up to 4 s old, so its headers would often wait.

The second build timed only a read that had begun, and a tester of it (a model) found two faults on running relays.
A relay that was frozen for 3 to 5 s began none, and sold the bid in 5 rounds of 26: `TestAListWhoseReadIsOverdueIsBehind`.
A follower whose region's voters were dead waited for them in every read, and so refused 2 to 3% of headers. It now starts with the voter that answered last: `TestAFollowerWaitsForItsDeadVotersOnlyOnce`.

**What is left.** A list is read each second, so a relay cannot tell for up to 1.8 s that it is out of touch. `TestAListThatMissedABlockAMomentAgoIsKnownToBeBehind` is expected to fail.
To close that, each header would have to read a quorum, which takes up to 180 ms of its 200, or decisions would have to travel with the gossip's marks. Neither was built.

**Cost.** A follower that has turned to another region keeps reading there while that voter answers. The first header after a cut or a long pause takes one more round trip. A relay that has the gossip of a quorum, but cannot read a quorum's lists, now refuses headers as well as bids.
