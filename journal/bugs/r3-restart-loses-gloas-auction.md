# R3: a restart of every relay lost the open Gloas auction (fixed)

**How it showed.** Every relay restarted for 100 ms, or lost its stream in turn. The auction on the head's payload then served no header. This was also half of [C15](c15-lost-preferences.md).

**Cause.** A node may have left the payload out in the gap, and only an event said so. Since [C5](c5-reorg-in-a-gap.md) nobody vouched for it.

| Way to learn what was missed | Verdict |
|---|---|
| Pass on the word of relays that were listening before | Unsafe: each node may have dropped the payload in its own gap |
| Ask for the envelope | Unsafe: a node keeps one that came late, and builds without it |
| `head_v2` events | An event, and optional for a payload that goes |
| The pool of payload attestations | It need not hold the votes that fork choice has counted |
| `/eth/v2/debug/fork_choice`, by the spec's `should_build_on_full`: no majority against | It would serve at once, but would overrule a client that leaves a payload out by a policy of its own before the votes |
| **The same request, with a majority of the committee in favour** | Chosen. Later votes cannot undo it, and it comes 3 s before the proposer asks |

**Fix.** After a gap, a relay asks until the slot ends. The answer is dated by the node's last event, so one that an event overtakes counts for nothing.
A node that lacks the request, or gives no counts, confirms nothing. The fields are those of Beacon API 5.0.0, and were checked against Lighthouse's source at b31bb4e. No real node has been tried.

**Tests.** `TestAGloasAuctionOutlastsARestartOfEveryRelayUnlessItsPayloadIsLeftOut` on running relays, and three stories from `TestAnAuctionOnAGloasPayloadOutlastsAnOutageOfEveryRelay` on.
The date has a mutant. The simulator's `available` no longer excuses this refusal. Its nodes confirm without waiting for a committee, which is the harder case for P3 and the easier one for refusals.

**Cost.** None without a gap. After one, a node's whole tree is read twice a second until the votes are in, and less often if it is slow.
If every relay has had a gap, headers and `top_bid` wait for those votes. Bids are taken meanwhile.
