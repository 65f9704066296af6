# Naming a slow link

**Problem.** The live page drew a cut link as a dashed line with no direction, and a slow one as green. Its header followed each poll, so it flickered while a relay was ready only now and then. Names overflowed their discs.

**What is slow.** No fixed limit suits links of 40 and 180 ms, and the protocol's own estimate is capped at 400 ms. So each relay probes one relay in each other region every 2 s, and compares the round trip with the least that it has seen.

**Which way.** A one-way delay cannot be told from an offset between two clocks, but a change in it can. A delay on the way out alone makes the peer's clock seem ahead by half as much, and one on the way back makes it seem behind.
If the clock seems to have moved by more than that, it was set, and no direction is named. Nor is one for a link that was slow from the start. A clock that is set by just the right amount as a link slows would give a wrong direction.
With the lab's shaper changed to add 120 ms one way only, a third region's page named that link and direction. No committed test does so with running relays.

**No alert.** A starved relay also makes its probes slow, and `bids_slow` already reports the harm. So a slow link is shown, and is not one of the relay's problems.

**Steadiness.** `/readyz` must stay exact for load balancers, so the page does the holding. One rule covers the header, the problems, the regions and the links: show trouble at once, and drop it after 4 s without it.
With a relay cut off for 700 ms in every 1,300, eight times, and then for 9 s, the header changed 21 times before this, and once after.

**The map.** Nine discs that hold a name do not fit a phone, and 36 links cannot each carry a figure. So past five regions, or with a long name, the discs have numbers and a table has the rest.
