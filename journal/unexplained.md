# Seen once, and not explained

None of these has a test yet. Most were on cores that other work had filled, which may be their whole cause.

| Where | What |
|---|---|
| `kestrel`, seed 817425868, **on a quiet machine** | The load fell 11 s behind, voters used twice their usual CPU, and neither slot was sold. The same seed later passed. A relay that is slow to start [gives most of those signs](bugs/h1-load-falls-behind.md), and the devnet now names one |
| Five relays under random faults | In 6 of 21 runs a delivery took 1.0 to 3.7 s, just after a relay had started ([selling](selling.md#late-deliveries)). That did not recur with cores to spare |
| `chaos`, seed 7103, two runs on three cores | One delivery took 1,031 ms |
| `chaos` on lopsided links, seed 3123863851, beside other networks and a compiler on four cores | One envelope left 1.1 s after its block was signed. The same seed passed on two cores of its own |
| A tester's run of pledges under faults, seed 9303, beside two other such runs | Two deliveries took 1,099 and 1,217 ms, in slots in which a wiped relay started. Their bids, with simulations of about 0.1 s, had taken over 1.3 s before any fault, so the cores were probably full. Alone, that seed passed at 7f0bca1f |
| Relays, nodes and load on three cores | A block of 10,000 transactions took 1.1 to 1.6 s. A slow publication sends the payload to every region, which adds to the load. [Now](bugs/s10-collapse.md) relays that only saw the block on the chain do not, but the run was not repeated |
| `replacing` with random faults, seed 72, at 18be5e53 | One best bid with no answer ([making way](making-way.md)). Also one unsold slot, which like seed 71's may have met [a moment with no bid](bugs/lanes-no-bid.md). Neither history was kept |
| The same seed, on five relays and three busy cores | A wiped relay started on a failing disk, and still refused connections 450 ms after that was mended, where 400 are allowed. It tried its disk every 250 ms, and then had to finish starting. It now tries every 50 ms, but the run was not repeated. That may be the row above's bid with no answer too. Also 17 of 946 headers were refused or took over 200 ms |
| `replacing`, seed 71, on 40 relays and a busy host | At 89681edb one slot of ten was unsold. At fcfb7b60 the run was void, with 11 deliveries over 1 s and 298 of 4,057 headers refused |
| `replacing` with random faults, at 86bbd86d | On 40 relays, seed 2286292362 had 8 of 1,642 headers refused for want of a majority while a region was dead, which no fault excused. On five relays and busy cores, seed 187332 broke P5: 12 of 734 were refused or took over 200 ms. The refusals came in slots with 17 and 13 builders, whose [gossip is large](lanes.md#not-built) |

Testers (models) found these to be worse than in an earlier build. None was traced.

| Where | What |
|---|---|
| `osprey-full`, and `osprey` with a simulator of 90 ms, at c0213ff8 | [Four causes](shared-queues.md) were mended, yet p99 is [worse than v0.6.1's on every seed](where-the-time-goes.md#the-final-figures-on-one-machine). It is 366 to 593 ms against 322 to 343 for `osprey-full`, 334 to 550 against 302 to 338 with the simulator, and 419 to 650 against 296 to 347 with collateral too. In three of the six runs with a simulator the load fell behind, twice while other tenants took 2 s of CPU or less. It never did with v0.6.1 |
| `osprey-jumping` and `mixed` on a busy host, at c0213ff8 | p99 was [worse than v0.6.1's](where-the-time-goes.md#the-final-figures-on-one-machine) in five pairs of six, by 15 to 269 ms |
| Random faults on links of up to 250 ms | [Two causes](sooner-dates.md#refusals) are mended in the simulator. On running relays, no relay answered 18 of 654 rounds, and 27 of 670, where v0.6.1 left 3 of 676 and 13 of 665. No more slots went unsold. That was before dates allowed for jitter, and was not run again ([the check](independent-check-agreement.md)) |
| Staked bids with healthy simulators | A bid took 234 ms to be everywhere at the median, where it had taken 195 ([J4](bugs/j4-slow-second-opinion.md)) |

Of 37,000 fresh seeds, 25,500 ran at 9bd3c775 and 11,500 at 8ec93e80. Three failed, and two of those are [explained](bugs/t-spoilt-twin.md). Later commits play them differently, so their passing there shows nothing.

| Seed | Commit | What |
|---|---|---|
| 8022 | `af91a5e` | `fair`: under a flood, an unlisted builder's bid is saved after 1.33 s, and the limit is 1.2. It was the only failure in 1,200 flood seeds |
| 250008110486 | 03c9755b | `progress`: after relays were starved, a scheduler gave a small bid no grant for 1.4 s. Two later fixes to its [rest](bugs/s10-collapse.md) fit that, but they change how the seed plays |

Two fresh seeds of c3ed6385, 1000041003268 and 1125041000040, fail `available` for [C6](bugs/c6-overruled-attributes.md). That is explained, and the check was left as it is.

Of 6,000 fresh seeds up to 0fd22c13, 4,500 had replaceable bids and 2,000 of those collateral too. None of those failed. Two of the other 1,500 fail `available` at 0fd22c13, and were not traced.
In 1000054001373 a bid on wrong attributes got 503 and the parent was then refused, which looks like C6. In 1000054000903 no node was known to build on a parent.
Seeds 1750088000063 and 1750088000193 fail it at 9797f15a, as "beacon nodes disagree". All four fail without [the fix to P2](bugs/p2-root-supposed-gone.md) too.
Seed 1000054000903 fails at the same instant in v0.6.1, so it is not new. Relay C2's node announced a wrong root for the parent during a reorg, and C2 refused a bid on the right one 420 ms later. Why it did is not traced.
The other three pass at 8d5de0be and in v0.6.1, which shows nothing if they play differently there.
Of 1,000 fresh seeds from 1000099000000, none failed in either.

Of 7,380 fresh seeds from 73,000,000 up in eight families, 2,160 ran at dcfe3d1f, 1,080 each at d1df903c and d15c259f, and 3,060 at 2b5217b5. All of those commits precede [the right of way](right-of-way.md). Two failed, and they are the first two rows here.
None of the five is a loss or a wrong answer. Only the first is mended, and no check was changed for them.

| Seed | Commit | What |
|---|---|---|
| 250073003067 | d15c259f | `progress`, and a fault of the system, [since mended](bugs/backlog-feeds-itself.md) |
| 250073005140 | 2b5217b5 | `true-record`. Of three voters, one is dead and one has lost a copy of the slot, 310 ms before the winner was offered. The third writes a row with no value, as [T11](bugs/t11-recorded-value.md) says it will, after two rows with one. `couldKnowValue` allows only for damage since the offer, but the lost copy could have been of the same block |
| 231 | A commit that did not land | `true-record`. Every voter loses a copy, all crash 340 ms later as the slot's auction opens, and 10 of 23 relays then die for good. No survivor vouches for the slot, so its row never gets a value. That looks like T11's voters that were being refilled, for which `demandValues` does not allow |
| 1000008100326 | 2e1bacef | `available`. The chain has left a Gloas parent, and one relay's node announces the new one under a wrong root. That relay answers 503 for the old parent, as in [C13](bugs/c13-two-nodes-of-nine.md) |
| 250009100228 | de05405a | `true-record`, [much like 250073005140](simulator.md#a-million-seeds). It passes at 2e1bacef and later, which shows nothing |

## Small faults that a tester found with the manual alone

- A roster whose accented name was decomposed by hand has another fingerprint, since stored fingerprints must not change. `roster assemble` writes the composed form, and `roster validate` points out the other.

Before and after [the changes to headers](headers-after-a-loss.md), flood seed 92000322 fails `fair`: an unlisted builder's bid is not saved in 1.2 s. It was not traced.
Seed 93000035 fails `true-record` on both too: after most disks were wiped or lost power, survivors write a row with no value. It was not traced.
With one build that did not land, fixed seed 163 failed `true-record` just as 250073005140 does. `couldKnowValue` excuses a disk only if it was damaged after the bid, where T11 says after the auction opened.
