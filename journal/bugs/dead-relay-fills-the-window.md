# One launch of a dead relay shut its region's window for 2 s

**Found by** a search of the simulator's seeds: 250000000427 at 43ab6972, under `progress`. It has not been shown on running relays.

**How it showed.** Faults had left slow timings. A late `Sent` then told of a large bid from a relay that had died. Three small bids of a later slot waited 1.43 s behind it, and missed their slot.

**Cause.** A launch is given up later the more it costs, since it may be in a queue. That held even when its relay no longer answered.

**Fix.** A launch is forgotten after 600 ms if the scheduler has no way to its relay. Not at once, since a relay that has only stalled has its copies in the queues still. The scheduler has no link to a follower, so a dead follower's launch keeps its room for up to 2 s.

**Tests.** `TestALaunchOfARelayThatIsGoneIsSoonGivenUp`. The seed no longer reached this state on the commit before the fix.
