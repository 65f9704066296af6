# One winner, whoever is slow

[Voters' words](bugs/c11-two-winners-for-a-date.md) have replaced this proof.

## The problem

On 40 separate machines, relays asked with one date agreed in 83 to 97.5% of rounds. Nearly every time one relay had fallen behind, had
[stopped waiting by its clock](agreement-by-proof.md), and served a lower bid. Fifteen relays on four cores show it too: 13 of 160 rounds had two winners.

## Options

| | Why not |
|---|---|
| Wait longer by the clock | A relay that has not read its packets does not know that it is owed anything. It also took getHeader's p99 from 36 to 116 ms |
| A mark from every voter that seems up | One starved voter of 35 would hold up every request. Not built |
| Decide each receipt by a vote in its region | It closes the last gap below, but adds a round trip after the sync and 12 packets to each receipt. Not built |
| Broadcast marks on a timer | About 200 packets a second from each voter, asked or not. Not built |
| **A quorum's marks on the replies that gossip already sends, and word from the issuers that matter** | Chosen |

Two questions are kept apart. **Which bids could be visible?** Any two quorums share a voter, so a quorum's marks answer that with no timeout, whoever is dead.
**Is this one visible?** Only its issuers know, and only those of a bid that could win are waited for. [Architecture](../docs/dev/architecture.md#the-one-winner-rule) has the rules.

A stamp is at least its issuer's longest link ahead, so a mark from a nearer region arrives before its time. That is why most requests need at most a poll of their own region.

## What each part gains

`go test ./internal/lab/sim -run 'TestAgreement$' -v -bursts 40` runs 1,200 rounds on 40 simulated relays. Each cell has the rounds with two winners,
and the p99 wait in ms at the relays that were not struck. The middle rows each take one part out.

| | Healthy | Eight relays starved | Four relays pause |
|---|---|---|---|
| 8133751 | 0; 0 | 45; 30 | 968; 30 |
| No marks from other regions | 1; 5 | 1; 44 | 1; 111 |
| No waiting for issuers | 1; 25 | 54; 39 | 5; 29 |
| No `Overdue` | 0; 30 | 0; 88 | 0; 124 |
| No polling when asked | 0; 52 | 0; 66 | 0; 121 |
| **All of it** | 0; 30 | 0; 48 | 0; 116 |

So the marks cost a healthy network 25 ms of getHeader's p99, and remove the last split in a thousand. With four crashes in each burst, 8133751 split 53 rounds,
and with one voter a region at 3% loss it split 17. Both are now none, and no relay refused. The margins on stamps, 4 and 10 ms, are gone, since a late stamp is now waited for.

On real processes, with other work on the machine, so that the times say little:

| Rounds with two winners | 8133751 | Now | Refusals now |
|---|---|---|---|
| 15 relays on four cores, 2,000 rising bids a second | 13 of 160 | 0 of 160 | 44 of 5,434, when even a status request took 177 ms at p99 |
| `starved` | 14 or 15 of 96 | 0 of 96 | 4 of 3,421, all at the starved relay |

## What went wrong

- **Receipts from two entry relays used to mix.** A bid sent to three regions could then be visible at 90 ms, sooner than any one attempt allowed for. Each attempt now counts only its own.
- **Deadlines still brought bids out early.** A step's deadline assumes the relay's worst staleness, so on long detours it fell due while a request waited, and the relay had to refuse.
  Freshness now also says by when its knowledge is visible, and a date that this covers outranks the deadline.
- **I thought that an entry relay could just fall silent about a bid that failed its checks.** Every relay then waited out the 120 ms, and the soak test saw a refusal. It now withdraws.
- **In a calm, marks were too rare.** With dead voters a relay could go 150 ms without one. It now pulls from afar when asked.

## What a million seeds found

Each of these showed in about one seed of 100,000 or fewer, and has a unit test.

- **A better bid hid the one that was due.** A restarted relay knew only a top step that was not yet visible. A peer withheld its own lower top, yet its freshness counted that bid, and a dated request got no bid, against P2. A top step is now sent unless the better one is visible as soon.
- **Stamps came too early after a pause or restart.** The relay had heard from nobody, so its longest link seemed to be zero. It now allows for every region, and for any mark of its last run.
- **Proof waited for news that would never come.** A voter now fetches an old step that it knows only by name, and a late stamp travels with the name of its bid, so that relays can see that it is beaten.
- **A recovery believed clocks that had since been put right.** Wiped voters kept their peers' first answers, and vouched for a slot that was long sold. A clock that jumps ahead now raises its answer.

## What races found

Two seeds in the next million still had two winners. A run compared winners once a slot, and any cut or storm excused a difference. One seed in 20 is now a **race**: 20 rounds in one
burst, behind hurdles that excuse nothing, such as an old cut or lost `Valid`s. One race in 200 failed. Four kinds lay behind that.

- **A pause put network time out.** A reply that had waited 400 ms made its sender's clock seem 200 ms slow. Right stamps then looked like a wrong clock's. Such a reply no longer sets the clock.
- **A finished issuer looked dead.** A voter that was told only a step's name relied on the bid's attempt, of which nobody spoke any more. It now fetches the step, and counts no mark past it until then.
- **A bid could have every stamp and be in no register.** Its `Valid` or a receipt was lost, relays gave up on it after 400 ms, and then a retry brought it in. Holders now learn it from their copy, and gossiped stamps count as receipts.
- **The grace was spent twice.** A mark could lead its voter's news by 150 ms, and an issuer could be silent for 60, out of 120. A shared mark now leads by 100 at most, and an issuer is due only once no other is later, and then every 20.

After that, 15,291 races passed. On 15 real relays at a167e86, on a busy machine, none of 1,008 rounds had two winners under `partial-cut`, and none of 1,008 at 3% loss.
A relay refused in 1.6% and 0.7% of those rounds.

## A shorter wait

On separate machines getHeader's p99 was 50 to 64 ms, and 37 to 44 without proof. `simulate kestrel` shows where the wait is: almost all in Tokyo. Its quorum needs us-east, whose marks lead by
just the time that they take to get there. So it waits for the next reply from us-east to reach any of its voters, and then to find that voter by polling.
These are 192 rounds on 40 simulated relays that pay for their packets, at 0.5% loss. The first four rows had 10,000 bids a second, and the rest 1,500.

| | Wait p90, ms | p99 | Busiest voter's messages a second |
|---|---|---|---|
| Polls every 5 ms | 18 | 31 | 1,436 |
| And such a region is pulled from in every round | 16 | 27 | 1,476 |
| Or neighbours also say when they have proof | 18 | 30 | 1,570 |
| Or late issuers speak every 10 ms, not 20 | 18 | 34 | 1,464 |
| Polls every 5 ms | 18 | 31 | 1,558 |
| **Every round, neighbours speak up, and polls every 20 ms** | 15 | 26 | 1,564 |
| And issuers every 10 ms | 13 | 25 | 1,563 |
| And two pulls a round | 12 | 24 | 1,618 |
| Or marks that lead by 5 ms more | 11 | 22 | 1,632 |

The last three gain little more than like runs differ, and a longer lead delays the bids on fast disks. I had expected late stamps to be the cause.
In `TestAgreement`, whose packets cost nothing, the chosen row takes the p99 from 28 to 15 ms, and from 30 to 19 at 3% loss.

## What remains

An issuer that is cut off or frozen just after it stamps looks dead to some relays while others have its stamp. No rule can tell the two apart without a vote,
and refusing would let one crash stop every relay. In 4,000 seeds dense with faults, 71,771 pairs of answers were held to agreement, and 32 more differed in this way.

Gossip is no cheaper than it was. In the simulator's `kestrel` slot, pulls and replies are 2,400 of a voter's 4,000 messages, nearly all of them sent outside the burst to keep P2.
Rounds a quarter further apart would save an estimated 50 ms of CPU a slot, and bring a relay nearer to refusing when a reply is lost. I left them.

## Next hops

In `one-way-ring` every packet has a path, yet service stopped for 17 s. A link counted as cut if a pull got no reply, and replies went back the way that they came, so nothing worked.

I considered gossiping who hears whom. Two distant voters speak only every 1.5 s in a calm, which is too slow. Instead a reply says which way its pull came, and returns by the
replier's own table. One search then replaces the detours by a third region, a neighbour and a follower. With the usual 500 ms to call a link cut, three requests were still refused as the ring began.
A relay that is going stale now waits 100 ms, and none is. Bids reach every relay in about 250 ms at the median.

A message takes one hop at most, and a relay that restarts behind a one-way link cannot shake hands across it.

## What more races found

The next sweep stopped at its first failure, after 136,000 seeds, and 130,000 more races showed three others.

| Seed | Cause | Fix |
|---|---|---|
| 60128444 | A coordinator had long been cut off from three regions, with no next hop. Its receipt reached them by two rounds of gossip, after their grace had run out | A coordinator issues no receipt while it knows no way to most regions. Any quorum then has a region that was sent the stamp |
| 61098044 | A plan expected a coordinator 90 ms away to stamp within 150 ms, before it could have heard of the bid and spoken. A relay that woke from a pause read a mark before that coordinator's receipt | A plan may reach 210 ms ahead. A relay that has been held up takes nobody for dead for 15 ms |
| 62487424 | Two regions paused for 470 ms. One woke and gave a mark before it read the other's receipt, and the attempt had expired meanwhile | A voter gives no mark for 50 ms after a pause of 200 |
| 64176844 | Most voters were down and then paused. Pulls that had waited for them made their clocks seem 155 ms fast, so a coordinator stamped too far ahead | A reply says if it was late, and then sets no clock |

Withholding marks after any late timer would be simpler, but a network whose voters were all short of CPU would then prove nothing.
