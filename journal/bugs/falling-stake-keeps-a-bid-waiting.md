# Many builders' falling stake with no second opinion kept a sound bid from being uploaded (fixed)

**Found by** seeds 10000007018 and 10000007029 at 0f914e76, under `available` and `best-sold`. The second also fails at 2175d33c.

**How it showed.** Forty builders took turns to send stake that only their own region's simulator passed, every 60 ms, each bid a little lower. A sound bid at the same relay got `unavailable` after 3 s, and a slot could go unsold.

**Cause.** A lower bid waits for the verdict on a better one that has been launched, unless that one's builder is [in doubt](dates-1-unseconded-bids-keep-others-out.md). A builder is in doubt only after its first launch. So the bids left one for each run of the simulator, more slowly than they came, and the lowest never left.

**Fix.** Once any second opinion in an auction is overdue, no bid waits for a verdict before it is launched. A valid bid without its second opinion already held none back then.

| | Seeds of 40 that fail, with forty such builders and the sound bids at their relay |
|---|---|
| 2175d33c | 6 |
| 9b199493 | 6 |
| With the fix | 2, both for [another cause](lax-simulator-is-swamped.md) |

**Cost.** More losing bids are uploaded while a second opinion is over 250 ms late. `simulate kestrel --scenario osprey-staked --slots 2` prints the same figures, with `--fast` and without.

**Test.** `TestFallingStakeOfManyBuildersThatGetsNoSecondOpinionKeepsNoBidOut`, and a mutant.
