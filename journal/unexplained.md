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

Of 37,000 fresh seeds, 25,500 ran at 9bd3c775 and 11,500 at 8ec93e80. Three failed, and two of those are [explained](bugs/t-spoilt-twin.md). Later commits play them differently, so their passing there shows nothing.

| Seed | Commit | What |
|---|---|---|
| 8022 | `af91a5e` | `fair`: under a flood, an unlisted builder's bid is saved after 1.33 s, and the limit is 1.2. It was the only failure in 1,200 flood seeds |
| 250008110486 | 03c9755b | `progress`: after relays were starved, a scheduler gave a small bid no grant for 1.4 s. Two later fixes to its [rest](bugs/s10-collapse.md) fit that, but they change how the seed plays |

Four fresh seeds of c3ed6385 are explained, and still fail, since no check was changed. Two are [C6](bugs/c6-overruled-attributes.md), and one is [a true answer](bugs/e22-outbid-after-a-wait.md).
In 1500041010044 (`P7-stands`) a relay passed over a suspect builder's bid, as P7 allows. The check wants every relay to know of the suspicion, and the others did 2 to 8 ms later.

## Small faults that a tester found with the manual alone

- A roster whose accented name was decomposed by hand has another fingerprint, since stored fingerprints must not change. `roster assemble` writes the composed form, and `roster validate` points out the other.

Three more seeds fail at c3ed6385, and were only partly traced. In 1500041000518 (`P7-stands`) a relay served no bid just after it had published an earlier block, which looks like 1500041010044.
In 1500041001376 (`true-refusal`) the beaten bid was on a new root that its relay's node announced 80 ms after it came, which looks like [1500041009099](bugs/e22-outbid-after-a-wait.md).
In 255 (`true-record`) 22 of 23 relays were wiped after a sale and every clock was set back, and a relay was then sure of the block's other value. That is [T11's lost bid](bugs/t11-recorded-value.md), but with no `value_inferred`.

Seed 1500041000565 fails `true-record` at 44f36f6a. A Gloas block was bid at 13, and at 14, which failed its simulation. The proposer signed the 13, and after a cut and a crash a relay recorded the 14.
That is what [M12](bugs/m12-failed-raise-recorded.md) was to have fixed, and its cause here was not traced.

Seed 1125042003012 fails `P2-fresh` at c3ed6385 and c84ade1a, at level 6. One region's nodes announced a root that no block has, and a bid on it was acknowledged, as in [C6](bugs/c6-overruled-attributes.md).
Every relay refused at first. After a reorg, and once the next slot had begun, one served a lower bid on the true root. Why it stopped refusing was not traced.
Of 10,932 fresh seeds at c84ade1a, only that one and two of M12's failed.
