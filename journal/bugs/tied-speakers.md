# Voters chose different speakers where regions tie

**Found by** `TestThreeRegionsInAOneWayRingCarryOn`, which failed with 6 sets of dice in 60. A relay waited 160 ms for proof, and refused safely since a better bid had fallen due.

**Cause.** Each region counts on the words of the nearest majority, and only those words lead the clock. In a one-way ring every round trip is the whole ring, so all regions tie.
Jitter then decided, in each voter and anew every 20 ms. In the trace, two voters of one region led by 8 ms while the third led by 107, and dates varied by 25 ms.
A relay that needed the short words waited for the whole of their 162 ms way. Any regions that are about equally far apart would do the same.

**Wrong guess.** That the relay was too stale, and needed a quicker detour. It was as fresh as the ring allows.

**Fix.** Regions within 2 ms of the last one that is needed all speak. The story then passed with 500 sets of 500. Margins of 5 and 100 ms passed 120 of 120, and would lengthen more leads.

**Test.** That story, and `TestRegionsThatTieAllSpeak`.
