# Fewer words and calls, and a quick `outbid`

## The problem

In `osprey` a voter took 2.3 s of CPU a slot (target 1.4), and a bid's answer took 335 ms at p99, where v0.7.0 took about 210.

## Where the CPU went

The profile is of 40 relays on one 32-core machine whose host was starved, so words were not being pushed. It leaves out the first touch of each page.

| Share of the relays' CPU | Over two slots | With no bids |
|---|---|---|
| Control packets: reading, decoding, the rules and replies | 27% | 39% |
| Go's scheduler and its monitor | 15% | 26% |
| The node's timer | 6% | 12% |
| Calls between relays, with their syncs | About 6% | About 4% |

**The fixes since v0.7.0 did not show.** With both builds in one network at level 8, v0.7.0's relays had 44,688 samples and the newer ones 42,362. That run was starved too. [Separate runs](cost-of-the-fixes-after-v0.7.0.md) also found no rise.

## What changed

Counts are a voter's, from `simulate kestrel --scenario osprey --slots 2 --fast`, in a second in which words are pushed.

| Change | Measure | Before | After |
|---|---|---|---|
| A bid that most regions hold as valid outbids at once. [Undone](bugs/outbid-by-a-stranded-bid.md) | A bid's answer at p99, on real relays, ms | 335 | 203, 209 |
| **A timer that is just early for a beat is not set for it again** | Pushed words a second | 823 | 510 |
| **A pull says which words it has,** and a doubt that is over is dropped | Bytes of a reply within a region | 1,120 | 767 |
| | Of one from another region | 1,423 | 1,360 |
| | Of a pull | 597 | 642 |
| **A step that a pull names is merged once** | That was half of the work of answering a pull | | Not timed |
| One voter stores a far slot's preferences. [Undone](bugs/preferences-in-turn.md) | They were 23 of a relay's 70 calls a second | | Not counted |

`outbid` waits for words or a round trip, and words came only by polls for most of a slot. They are now [handed over after each echo](bugs/early-top-bids.md), but with the shortcut undone one run's answers still took 307 ms at p99. The cause was not found. One lead is that `Heard` stops at the first waiting bid that lacks proof.
By reading, the wait delays no grant or header, since the bid has left its queue by then.

The simulator's clocks drift, and real timers are nearly always late. So the doubled words were probably rare on real machines.

## Together

The runs alternated on a quiet 32-core machine, with seed 8231 and two slots. The builds were 2175d33c with and without all five changes.

| | Without | With |
|---|---|---|
| A voter's CPU a slot, ms | 2,728; 2,371; 2,344 | 2,477; 2,345; 2,397 |
| Bid to everywhere, p99 | 544, 982, 212 | 462, 215, 230 |
| A bid's answer, p99 | 451, 835, 335 | 353, 203, 209 |
| Seconds that the cores waited for their host | 29, 50, 2 | 81, 5, 9 |

**CPU did not measurably fall.** I had expected about 6%. The second run without the changes was starved, and broke the rule of 200 ms.

## What was not built

| Option | Why not |
|---|---|
| A reader that blocks in the kernel, unseen by Go | Go's monitor then never sleeps, and preempts it 100 times a second |
| A socket for pushed words that wakes nobody | About 3% of a burst by arithmetic, and a header could wait a beat longer |
| Pulls that ride on replies, or a region's rounds in step | About 7% and 5% by arithmetic. Both change how silence and staleness are judged |
| Less parity on control packets | It goes only with urgent messages and those of several packets. Its first guess of 3% loss fades as control packets are counted, with no need of bulk |
| Slower gossip while there are no bids | Mainnet has bids for most of every slot |

## What stands in the way

With no bids a voter takes 80 pulls and 80 replies a second, and has about 40 ticks. In a burst it takes about 1,150 messages a second, of which 510 are pushed words.
Each wake-up starts two of Go's threads, and each timer its monitor too. No function has 3% of the profile. Freshness within 290 ms and headers within 20 fix those rates, so the targets need a protocol with fewer exchanges.
