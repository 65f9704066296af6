# A voter whose clock fell behind spoke for some moments twice

**Found by** a tester (a model), in the code. It was not seen on running relays.

**Cause.** A voter whose network time stepped back began its word again at the new time, while peers still held the old one. A quick restart with a slow clock could do the same. Two relays could then prove different winners.

**Fix.** In both cases it is silent until its peers must have dropped that word, which takes at most 511 ms.

**Test.** `TestAVoterWhoseClockFallsBehindSpeaksForNoMomentTwice`, which failed first at 250 ms behind.

**Cost.** A voter that starts gives its first word 300 ms later. A word that was delayed by hundreds of milliseconds can still meet one from a clock that has since stepped back.
