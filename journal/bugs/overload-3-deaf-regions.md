# Two regions that could not hear stopped the other three from selling (fixed)

**Found by** a tester of limits (a model), on 15 and on 40 running relays at v0.7.0.

**How it showed.** With 150 replacing builders, two regions could send but not receive. The majority sold neither slot of the cut, though it sold both when the cut was in both directions.

**Cause.** The deaf relays never heard a vote, and so ran [overload 1](overload-1-lost-envelope.md)'s loop against healthy voters. The simulator then showed a second cause: each of their pulls lacked more cuts than the last, and each was answered in full.

**Fix.** As for overload 1 and 2. A peer that has missed four replies is also answered by lot, the less often the larger the reply. Slowing only the asker [was not enough](../never-collapse.md#options).

**Cost.** When such a cut heals, up to eleven in twelve of that peer's pulls go unanswered until one reply has reached it.

**Test.** `TestRegionsThatCannotHearCostTheRestLittle`.
