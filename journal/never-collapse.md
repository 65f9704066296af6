# A relay that is behind must not make itself later

**The problem.** With 150 builders that replace their bids, relays on few cores lost sold blocks, and sold nothing for slots after the load had gone. Two deaf regions did the same to a healthy majority.
The bugs are [overload 1](bugs/overload-1-lost-envelope.md), [2](bugs/overload-2-aftermath.md) and [3](bugs/overload-3-deaf-regions.md). [Overload](../docs/dev/overload.md) has the rules that came of them.

## Options

| Question | Option | Result |
|---|---|---|
| Where does a backlog wait? | In the socket, read to its end and then answered whole | The tester's trial. Envelopes left in 578 to 1,202 ms. A claim that comes during the answering waits for all of it |
| | In an inbox in the core, handled 64 at a time (chosen) | A claim waits for one turn, and the simulator runs the same code |
| | A third socket for sales | Not built. It needs a new wire version, and sheds nothing |
| Which copy of a repeat is kept? | The latest, in its own place | Not built. A peer that repeats faster than the queue drains would never be answered |
| | The latest, in the first's place (chosen) | |
| How are a deaf peer's pulls made cheap? | The asker pulls less | Not enough. With relays at an eighth of a core the majority still went 965 ms stale, and replies to the deaf were most of its sending |
| | One large reply for each peer in a period | Not built. The direct pull always comes first, so a search round a cut link would never be answered |
| | A reply that leaves the lanes out | Not built. v0.7.0 would take it as making it fresh |
| | Reply by lot (chosen, with the first) | 518 ms stale in that run |

## What each rule gains

These are from the simulator, with one rule taken out at a time. It has five voters, ten followers and 150 builders. Each figure is the first seed's, or the worse one's for the delivery.

| Rule | Measure | With | Without |
|---|---|---|---|
| A stale relay checks no signatures | Checks a second at six deaf relays | 0 | 229 |
| It seeks no ceilings | Requests for votes in a second, for one refused bid | 0 | 13 |
| Unanswered pulls are bounded | Those relays' pulls a second | 449 | 660 |
| A deaf peer is answered by lot | The majority's work on replies, ms a second | 13 | 72 |
| Late rounds gather | Requests for votes a second, while all votes are lost. With none lost there are 706 | 770 | 1,100 |
| Only three rounds are retried | The same | 770 | 2,170 |
| Retries double | The same | 770 | 1,682 |
| A repeated round has no checkpoint | Checkpoints a second, while direct votes are lost | 883 | 3,116 |
| Sales go first | A delivery among repeated receipts, ms | 350 | None in 3 s |
| Repeats are shed | Staleness among repeated pulls, ms | 224 | 1,112 |

The gain of sharing a checkpoint among a turn's votes was not measured by itself.

**The simulator now finds the collapse.** Its starved relays had only been paused, so more work cost them nothing. They now pay for packets, events, cuts, checkpoints and signatures.
With all the rules taken out, the story of a split under load broke `P4-delivered`. With them the block was delivered in 310 ms. On slightly slower cores, a voter without them was 6.6 s stale after the load had ended.
No one rule's loss brings that collapse back, so each mutant is caught by a count of work.

## Wrong guesses

- The inbox at first compared a repeat with the newest waiting copy. A peer that asked more often than every 15 ms was then never shed. The story of repeated pulls showed it, with 1,038 ms of staleness.
- Doubling the retries was thought enough for rounds of cuts. With every vote lost, requests still tripled, since ten rounds were under way.
- The first story of lost votes let them through by detours, and so showed no gain for either rule.

## What remains

In `aftermath`, where 15 relays share two cores, every calm slot now sells. In five runs 13 of the 15 busy slots sold, and 12 to 29% of headers were refused.
A tester (a model) made the worst of those runs, in which 3 of 24 deliveries broke the second and one relay refused its block after 3 s. That was not traced. Its envelope in `lost-envelope` took 1.46 s. Signatures are 22% of all CPU, and no other one job stands out.
A relay takes bids until it is 1 s stale, but serves only up to 400 ms. Shedding bids sooner would trade them for headers, and was not tried.
