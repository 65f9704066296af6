# A bid that outbid another was never served, if a partition outlasted its holders' tries (fixed)

**Found by** a tester (a model), on running relays of a37cd700. It is what was left of [the stranded bid](outbid-by-a-stranded-bid.md).

**How it showed.** Regions a, b and c could not send to d and e for 4 s. A bid of 100 entered at a, which stored it last and was then cut off. A rival's 90 got `outbid` there. After the partition, the other four regions served 3.

**Cause.** Only a had three receipts. An early echo shows that a voter knows of a bid, but not that it knows it to be stored. The holders in b and c tried twice to finish it, and forgot it with its date. Before Gloas `outbid` waits for no echo, and the same happened.

**Age.** 2175d33c does it in Gloas only while proposers are asking. Since 616962c3 words travel all through a slot, so it needed no request.

| Option | Verdict |
|---|---|
| Drop the proof by words, and wait for a pull in every fork | Not built. It needs no holder to survive, but adds a round trip to each fresh `outbid`, also before Gloas |
| Count only an echo that outlasts its date | Not built. In a burst none does, so it costs the same |
| **Holders keep trying for each auction's best firm bid** | Chosen. It costs nothing while bids land, and covers a bid that was never echoed |

**Fix.** `finishLeft` tries every half second or so, until the bid is stored or beaten or attestations are due. It starts once the entry relay is lost or has given up, so it never competes with that relay's retries.

**What is left.** The majority serves the lower bid until a try succeeds, which can be most of a second after the partition heals. If the coordinators of both other holding regions also restart, nobody may finish the bid. The better bid is stored in both cases, as `outbid` says. The first option would close both.

**Test.** `TestABidThatOutbidsIsFinishedOnceAPartitionHeals` failed in both forks. On running relays the tester's case failed before the fix, and passed once each on five regions and on three after it.
