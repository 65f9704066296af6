# Fresh seeds on the release's core

Of 100,000 seeds 21 failed. Only 62,600 ran on the final core, and not every failure was traced.
The ranges start at 82,000,000 in each of eight kinds. 37,400 seeds ran at 1aa76a0a, and eleven failed. The core has had one change since, [the fix](bugs/covered-ceiling.md) for the first row.

| Seeds | Check | Cause | State |
|---|---|---|---|
| 750082013015 | `P7-replaced` | [A cut lost its deadline](bugs/covered-ceiling.md) | Fixed |
| 125082005063, 250082001078, 82005138 | `P4-delivered` | Slots of 1.2 s leave 400 ms until attestations. In each, the claim or the payload was ready only after that, so nothing was published | The cost of [short slots](bugs/short-slots-in-the-simulator.md) |
| 125082000194, 82006483, 82002449, 500082015278 | `true-record` | A row has no value. In the first three, a region or more had been wiped or put back. The fourth was not read | Like [T11](bugs/t11-recorded-value.md). No value was false |
| 82014186, and 2285 of another sweep | `available`, `progress` | After delays of up to 3 s and the end of most relays, a bid's first copies went to dead holders. Its retry came 1.5 or 2.8 s later, and it was refused at 3 s | Open, with no test |
| 750082011140 | `right-time` | A follower started on a wrong clock, was paused at once, and a recovery then removed it. It kept that time, and refused | Open, with no test |
| 1000082015251 | `P5-agreed` | A voter restarted, and spoke again for 54 ms of dates that its last run had spoken for. Those were 250 ms old. No date had two winners | Open, with no test |

In the last, clocks drifted by 1% and a link lagged by 833 ms. The first run spoke 298 ms ahead where the most is 211, so its network time must have been at least 87 ms fast. P5 needs right time.
But the comment on `hush` says that a voter's silence covers any clock, and by this seed it does not if its last word is slow to arrive.

The other 62,600 ran on the final core, and ten failed. None lost a bid or served a wrong one.

| Seeds | Check | Cause |
|---|---|---|
| 82019429, 125082021051, 125082024030, 250082019185, 250082023137 | `true-record` | A row has no value. Their traces were not read |
| 750082019045, 750082040034 | `P4-delivered` | Slots of 1.2 s again. The block came to a far region 230 and 170 ms before attestations |
| 500082026170 | `right-time` | A voter's network time was 1.6 s out. It had been paused while every clock went back, and was not among those healed. Not traced further |
| 500082029183 | `progress` | After delays of up to 3 s, a healed quorum refused a bid as too late. Not traced further |
| 250082021002 | `fair` | Under a flood, an unlisted builder's bid was not saved in 1.2 s, as in [S8](bugs/s8-floods.md). Its trace was not read |

An earlier sweep at 78d699c4 found [a skipped last look](bugs/last-look-after-the-deadline.md) and [a backlog that blocked retries](headers-after-a-loss.md), which are fixed, and one more case of T11. No check was changed for any of these.
