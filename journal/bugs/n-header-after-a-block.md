# T14: a relay that was back from a cut sold a blocked builder's bid

**Found by** a tester of the core (a model), on running relays.

**How it showed.** A builder whose saved bid was the best was blocked while one relay was cut off. For 35 to 250 ms after the cut healed, that relay served the bid, and the proposer got its payload.
The others refused. After an unblock it gave a final 403 while the others served.

**Cause.** A header was judged by the relay's own list, whatever its age. Gossip recovers sooner than that list.

**First fix.** If the list's lease was over, or a read of it was over 800 ms overdue, a header waited up to 500 ms for a new read, and was otherwise `unavailable`.

**Tests.** `TestARelayThatMissedABlockInACutServesNoBidOfThatBuilder` failed 4 times of 4 without the fix.
The tester's three cases pass: a voter after 7 s, a follower after 2 s, and the unblock.

**Failed attempts.** The first build waited for a read to fail. A follower's takes 2 s, so after a cut of 2 s it still served the bid in 5 slots of 6.
A limit on the list's age alone was considered. A follower whose voters are dead has a sound list that is up to 4 s old, so its headers would often wait.

The second build timed only a read that had begun, and a tester of it (a model) found two faults on running relays.
A relay that was frozen for 3 to 5 s began none, and sold the bid in 5 rounds of 26.
A follower whose region's voters were dead waited for them in every read, and so refused 2 to 3% of headers.

**What that left.** A list was read each second, so a relay could not tell for up to 1.8 s that it was out of touch.

**Last fix.** Decisions travel in [the replies that prove freshness](../notices.md), and the periodic read is gone. A command returns 400 ms after its write.
`TestARelayThatMissedABanInACutServesNothingWithoutIt` asks for a header every 5 ms across a cut, and the simulator's `informed` check judges every header of every seed.

**Cost.** Each command about a builder takes 400 ms longer.
