# One relay's wrong clock gave final refusals, and an old epoch's proposers

**Found by** a tester (a model), in the code. Unit tests show it. The devnet's wrong clocks did not reach these places, so it was not shown on running relays.

**How it showed.** A relay whose clock was slow refused new registrations with 400, and one that was 30 s out refused read-backs with 401. One that was epochs behind listed the proposers of its own epoch.
A fast one would have stored a registration that was dated far ahead.

**Cause.** These went by the machine's clock, and not by network time. The copy of network time that the endpoints read was also up to 500 ms old.

**Fix.** Timestamps and permits go by network time as of the node's latest event. A relay that is not ready answers `unavailable` where the time alone would refuse, also for key files and blobs, since it may have only its own clock.
Duties and preferences go by the middle one of three slots: the clock's, network time's and the best beacon node's. Network time alone would have spread a majority's wrong clocks to a relay whose own is right.

**Tests.** `TestTimestampsGoByNetworkTime`, `TestAPermitGoesByNetworkTime` and `TestTheDutiesEpochGoesByTwoOfTheClockThePeersAndTheNode`. Each fails on the machine's clock.

**Failed attempts.** None.

**Cost.** If most clocks are wrong, every relay judges timestamps and permits by them.
