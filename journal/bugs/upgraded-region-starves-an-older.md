# An upgraded region kept v0.7.0's regions from launching heavy bids (fixed)

**Found by** a tester (a model), on running relays, before any release had the window.

**How it showed.** One relay was upgraded and four ran v0.7.0, with syncs of 170 or 300 ms. A builder kept sending 800 KB bids to the upgraded one. Three of a rival's five higher bids at another relay ended `unavailable`, in four slots of four, and the proposer got a lower bid.

**Cause.** v0.7.0 asks for the right of way only while no rival holds it. The window gave its next heavy grant as soon as it was empty, so the others never asked.

**Fix.** Below level 9 a scheduler waits between heavy launches for as long as v0.7.0 does. All 30 of the rival's bids were then saved. This can go with level 8.

**Test.** `TestAnOlderReleaseHasTimeToAskBetweenHeavyLaunches`.

**Not traced.** In the same tester's mixed networks, five staked bids were acknowledged on one simulator's word. One entered at a v0.7.0 relay, which has that bug, and four came through gateways. No network without v0.7.0 showed it.
