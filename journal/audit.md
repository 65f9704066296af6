# An independent audit

`tollgate check` and the simulator were written beside the relay, and accept its conditions. The [audit](../docs/dev/checker.md#with-no-excuses) was written
by a model from the promises and the docs alone, and accepts none. It shares only the history format. The relay's tests and the other
checker were read only after it had been committed.

## The checker

| Choice | Alternative | Why |
|---|---|---|
| The majority side is any running relay that reaches a running relay in most regions | A quorum of voters with sound disks and clocks | Those are the relay's own conditions. The audit prints nearby faults, and the reader judges |
| Wrong answers and missed deadlines are counted apart | One verdict | Every fault run misses something, which would bury a wrong answer |
| An outage runs from its first failed request to its last | To the next success | Probes come only near bursts, so the next success may be a slot away. The figure is a lower bound |

Three first attempts were wrong. A second copy of a bid, sent after the acknowledgement, excused one that was faster than the links; a doctored
record caught that. Every lone failure counted as an outage of the network. An outage was named by its last failure, which hid a minority fork behind `too_late`.
Two rules, `true-abandoned` and `true-past-slot`, came from reading the lists of outages.

## What was run

There were 67 runs and 1,640 slots on nine successive builds, the last being "Have the audit use Gloas's deadline, and name an outage by its
first failure". Each had a fresh seed, 3 to 20 relays and, mostly, 4 s slots. All shared one 32-core machine whose load was 14 to 145, so no timing here is a benchmark.

- Devnets with drawn faults in nearly every slot, with and without a simulator: kills, pauses, full, partial and one-way cuts, loss, slow and failing disks, wiped,
  corrupt and rolled-back folders, wrong clocks, stalled feeds, minority forks, reorgs, hostile builders and proposers, and mixed traffic. Many took the majority away. Two were in Gloas.
- Devnets with faults aimed at an acknowledgement, a header, a publication, or a reorg.
- Nine relays from `tollgate layout`, with no link delay: promotions, demotions and new peer keys under faults, regions restored from `cp -a` backups, and deleted checkpoints.
- Three upgrades from 3e12890, after a roster change under it. One used that release's own load and chain, with a simulator.

No run dropped unsynced writes, which needs separate machines. No run added or removed a relay by name.

## What held

| Promise | Judged | Breaches |
|---|---|---|
| Acknowledged bids read back intact | 65,990 | 0 |
| Acknowledgements that a majority could have stored | 71,027 | 0 |
| Headers no more than 400 ms stale | 213,485 | 0 |
| Refusals when cut off | 2,897 | 0 |
| Headers for the parent asked for | 240,623 | 0 |
| Exact payloads | 13,203 | 0 |
| One winner after the bidding | 1,225 | 0 |
| Secrecy; one block a slot | 18,474; 1,430 | 0 |

After each upgrade, three relays gave the same bids, delivered blocks and registrations as the old release had, and kept its roster. Every
acknowledged bid read back. The upgrade cost one slot.

## What broke

| Breach | Seed | State at the last build that it was run on |
|---|---|---|
| P3. Relays that were killed across a reorg resumed from their checkpoints, and served the abandoned parent 520 ms after every feed had dropped it. On the same seed 3e12890 refused | 445582536 | Fixed by "Learn of the reorgs that a relay missed while it was down" |
| A relay that was down for a reorg back called the live parent abandoned until the slot ended. So did 3e12890 | 445582536 | Fixed |
| A restarted relay refused bids for up to 0.3 s, while it waited for the list of builders | 413696919 | Fixed by "Let bids wait for a restarted relay's list of builders" |
| A restarted relay left some timely bids unanswered for 1.4 to 3.9 s: 26 cases | 478213399 | Not seen since "Ask other regions to check a blob while the library loads" |
| P3. A relay that wakes from a pause answers a waiting request before it reads a reorg that its feed sent 120 ms before that request. So does 3e12890 | 76633345 | [Fixed](paused-relays.md) |
| P4. If every node is Grandine and the publishing relay dies before it tells a peer, no relay delivers, though the block is public: 3 slots of 58 that aimed at it, one of them only late | 353937107 | **Open**, and a stated condition |
| P4. A relay that heard other regions only through a neighbour delivered after 1.5 s | 130135634 | Fixed: 555 ms on the same seed |
| When most clocks are wrong, bids get `past_slot` before their slot begins, and a timely block gets `too_late` or waits 1.7 s | 130005521 | Outside the fault model. The [final refusals are gone](paused-relays.md#most-clocks-ahead) where the chain contradicts them |
| P4. A relay with a new peer key refuses blocks from its restart until its roster takes over | 372728669 | By design: it is not in that roster, serves no header and is not ready. Other relays deliver |
| P5. Relays differed for one moment in 578 of 11,874 rounds, 15 of them with no fault near. None broke P2 | 171974356 | **Open** |
| P5. Headers took 339 ms at p99 in one run, at a machine load of 75 | 947638548 | Seen once |

The audit also counts a refused connection to a process that has just been started as a missed delivery. There were 14. That stays strict: the
promise is about any relay on the majority side, and a client cannot tell one that is starting from one that has hung.

Random faults found the first breach only by its shadow: one false `abandoned_parent` in a list of outages. A scenario that put a reorg
inside each 300 ms outage then produced it in six slots of 23. `tollgate check` passed P3 on that run, because feeds that do not replay were an excuse.

## Time without service

These are lower bounds, and mostly measure the faults: many runs killed or cut off the majority on purpose.

| | All 67 runs, 1,640 slots | The last build: 9 runs, 222 slots |
|---|---|---|
| Slots with no header for the proposer; with no block for a signed one | 72; 3 | 10; 0 |
| No relay served headers: in all, and the longest | 87 s; 3.1 s | 5.6 s; 2.1 s |
| No relay took bids | 124 s; 2.7 s | 20 s; 2.6 s |
| No relay delivered | 22 s; 10 s | 0.5 s; 0.15 s |
| Majority-side requests that failed: headers, bids, blocks | 3.2%, 2.8%, 3.0% | 2.5%, 3.2%, 6.8% |

Two costs outlast their faults. If every relay is down when an auction is announced, however briefly, that auction takes no bids. A relay whose
own beacon node is on a minority fork refuses the true parent for as long as that lasts.

## On 40 machines

A later audit, again written without reading the relay or the other checker, ran on "Pin the wire's formats with sample bytes". It had 40 two-core relay machines and 15 for
load, with Kestrel's links. One run of `kestrel` (seed 1799238233) and one of `mixed` (1799238653) each had 11 slots of Fulu and 12 of Gloas. The faults were power losses that
dropped unsynced writes, of one relay and of all, destroyed and replaced machines, restored backups, pauses, crashes, full, partial and one-way cuts, slow disks, wrong clocks, a minority fork and reorgs.
In `kestrel` the cuts, slow disks and power losses came 33 to 73 s later than planned, so its second blackout fell in the read-back. Hosts stole up to a quarter of one relay's CPU.

| Promise | Judged in `kestrel`; `mixed` | Breaches |
|---|---|---|
| P1. Acknowledged bids read back intact, which was all of them | 5,114; 4,048 | 0 |
| P1. Acknowledgements that a majority could have stored | 5,242; 6,370 | 0 |
| P2. Fresh headers | 11,500; 10,007 | 0 |
| P2. Refusals when cut off | 896; 520 | 0 |
| P3. The parent asked for | 13,476; 11,580 | 0 |
| P3. No abandoned parent | 1,235; 1,246 | 0 |
| P4. Exact payloads | 166; 167 | 0 |
| P4. Delivery within 1 s | 90; 76 | 0 |
| P5. One winner for a moment, or after the bidding | 105; 104 | 0 |
| P5. Headers within 200 ms at p99, refusals included | 190 ms; 191 ms | 0 |
| P6. Secrecy | 502; 537 | 0 |
| P6. One block a slot | 18; 17 | 0 |

Each run first showed one missed delivery. The relay had been killed on purpose, and its record of that went with its machine, which was destroyed later. The seeded timetable gave the record back.
The proposer used only its own region's relays, and in both slots in which the serving relay was killed, all of those were killed too. So these runs do not show a delivery after that crash. A devnet's `faults-short` does.

| Without service | `kestrel` | `mixed` |
|---|---|---|
| Slots of 23 with no header; with no block for a signed one | 3; 1 | 5; 1 |
| No relay served headers, at least | 10 s | 17 s |
| No relay took bids, at least | 10 s | 37 s |
| Majority-side requests that failed: headers, bids, blocks | 4.1%, 5.8%, 0 | 11%, 15%, 0 |

The promises held, but the lists of outages and the relays' logs showed five faults in that build.

| Fault | Evidence |
|---|---|
| A backup that is restored with `cp -a` is used before it is on disk, and a later power loss can stop the relay for good | Five relays failed every start on an empty `rosters.json`. Two more dropped corrupt bids. Only restored relays were hurt |
| A blackout costs an auction that opens after it | The relays had started about 1 s before slot 14 was announced, and all refused it. Bids were told, untruly, that no majority was in reach |
| In Gloas, a blackout of 2.6 s loses a slot three slots later | Proposer preferences are sent once. Slots 13 and 24 of `mixed` took no bids |
| Bids for a slot without preferences wait for their refusal | 2.3 s at p90, and 2,200 were told that they had waited too long |
| A relay whose beacon node is on a minority fork gives the true parent a final refusal | About 10,000 bids got `abandoned_parent`, which tells a builder not to try elsewhere |

What was done about each follows.

| Fault | Change | Passed over |
|---|---|---|
| The unsynced backup | A folder in doubt is synced file by file before it is sealed, and a damaged `rosters.json` counts as missing | `syncfs` waits for other programs' writes, and misses a linked volume. Syncing at every start would make a crash's restart grow with history |
| The auction after a blackout | Bids get the true reason. The slot is still lost | Going by disks alone, which [snapshots defeat](witnesses.md#clocks) |
| Lost preferences | None. The manual states the cost | Asking the beacon node: Lodestar dropped that call to match the Beacon API. An older registration may pay an address that the proposer has left |
| Slow refusals | They are made from the trace, once a majority of regions has no registration | Refusing on this relay's table alone, which is untrue when it is cut off |
| The minority fork | Bids get `unavailable` while a quorum announces the parent | The same for headers, which would hold a proposer 180 ms for a refusal |

### After those fixes

The same runs at 1f3fd12, with an MTU of 9,000 and new seeds (`mixed` 1799242145, `kestrel` 1799242615), breached no promise.

| Judged | `mixed` | `kestrel` |
|---|---|---|
| P1: every acknowledged bid read back | 4,291 | 3,964 |
| P2: fresh; cut off | 12,475; 352 | 10,554; 480 |
| P3: parent; abandoned | 13,754; 1,230 | 12,217; 1,254 |
| P4: exact; within 1 s | 125; 72 | 142; 66 |
| P5: one winner | 105 | 104 |
| P6: secret; one block | 535; 17 | 394; 18 |

All 11 restored relays started after the power loss. Each run had four slots of 23 with no header: two after the blackouts, and two from lost preferences (`kestrel`) or
from a single request within 100 ms of a reorg (`mixed`).

Two faults showed that no rule judges. After a reorg that every region saw, about 19,000 bids on the old parent were told that most regions were still on it. They came as each relay
read the event, before its peers' news, which for frozen relays was up to 1.6 s later. The refusal now says only that the others have yet to be heard. The other is open: one relay logged that it had no envelope for a block that others delivered. Envelopes for blocks sent only to the chain, and the stake, were not exercised.

### One more run, at a5c9581

This was one run of `mixed` (seed 1799252204), with the same faults and the same audit, an MTU of 1,500 and three cores on each load machine. `kestrel` was not repeated.
It breached no promise, and no relay exited by itself.

| Promise | Judged | Breaches |
|---|---|---|
| P1. Acknowledged bids read back intact, which was all of them | 4,301 | 0 |
| P1. Acknowledgements that a majority could have stored | 6,591 | 0 |
| P2. Fresh headers; refusals when cut off | 10,346; 622 | 0 |
| P3. The parent asked for; no abandoned parent | 11,486; 1,222 | 0 |
| P4. Exact payloads; delivery within 1 s | 73; 47 | 0 |
| P5. One winner for a moment; after the bidding | 79; 19 | 0 |
| P5. Headers within 200 ms at p99, refusals included | 188 ms, of 16,499 | 0 |
| P6. Secrecy; one block a slot | 452; 13 | 0 |

The serving relay was killed in two slots, and another delivered in 357 and 246 ms. The proposer signed two blocks in four slots: three released neither, and one released one.

Service was worse than at 1f3fd12. The seeds draw other traffic, and this time both blackouts began 0.4 s before a slot, so the runs do not compare the builds.

| Without service | |
|---|---|
| Slots of 23 with no header; with no block for a properly signed one | 7; 0 |
| No relay served headers, at least | 22 s |
| No relay took bids, at least | 41 s |
| Majority-side requests that failed: headers, bids, blocks | 11%, 24%, 0 |

Each blackout of 2.5 s cost three slots: the one that it hit, the next, and a Gloas slot whose preferences were announced during it. All three costs are documented.
In the seventh slot the proposer asked once, 150 ms after a reorg, and was truly told that there was no bid.

Two faults are **open**, and no rule judges either.

| Fault | Evidence | The relay or the machines? |
|---|---|---|
| A relay that took all of its region's bids lost touch with the other regions | In slot 14, five relays each took about 11,500 bids of 2.9 MB. One saved none, where the others saved 24 to 46. It refused headers for 9 s, from 3 s before a planned pause until 4 s after it, and 11,468 of its bids failed, some after 11 s. A second refused headers for 1 s of the burst | Not established. No fault had been aimed at it, but a voter in its region had just been destroyed. Its host stole 10 s of CPU in the whole run. Packets of 1,500 bytes cost these machines much CPU |
| Reading bids back can cut a relay off | While every bid was read back at once, after the last fault, nine relays logged that they could not reach a majority. Of 6,688 reads, 97 timed out or were refused, and every bid came back on another try | Not established. No header was asked for meanwhile, so the cost to an open auction is unknown |

Four relays logged that they had no envelope for a block on the chain. Each time the proposer had signed two, so that was right, and it does not explain the earlier case.

The run did not exercise `past_slot`, envelopes for blocks sent only to the chain, the stake, or a seat that moves. The audit has no rule for the traffic between relays,
for a quorum's choice among one parent's attributes, or for what a builder can learn of a rival's blobs.

## The tests that changed

| Test | As strict? |
|---|---|
| `TestPublishVerdicts` | Stricter. All nine old cases remain, a bare 202 no longer counts as broadcast, and there are ten more |
| The simulator's excuse `provable` | Weaker by design: it is the Grandine breach above. It also spared blocks that nodes do vouch for, and has been narrowed. Of 3,000 seeds, none failed with the narrow excuse and one with no excuse |
| `reorgs` and `hostile` with 5 s slots; the roster test's earlier burst | They hide no wrong answer: both scenarios pass both checkers with 3 s slots, but then do not test P5. The roster test no longer bids after its slot starts, and was not run with the old burst. All three follow from headers ending at a quarter of the slot, which is less service than before |
| The checker's excuses | Stricter overall: it judges each relay apart, and a restart's excuse ends at the first answer. Three are wider: headers after a quarter of the slot; an unanswered bid for 400 ms after a restart; and a disk lost in a cold start, which is excused for ever if any kill, pause or cut never ends, even a follower's. That last one has since been narrowed |
| `payload/transfer` for the courier | As strict on integrity, loss, reordering and restarts. Byte limits rose by a key for each piece. Nothing replaces the cap on fanned-out blobs, the receiver's use of pieces on its disk, or the test that a small payload is not striped |
| The scheduler for the gate | As strict on order, spacing, and beaten or silent wants, with new cases for fairness and late regions. Nothing shows that a single late or lost bid leaves the pace alone |
| `durableAt`, `deliverable` | As strict for acknowledgements, which need a quorum of validated copies. Stricter for denials and deliveries, which count staged copies. A header or an `outbid` may now rest on staged copies, and a new check that no invalid bid is served covers the header |
| The wait in `TestABlockReachesEveryRelayAndOutlivesAStaleRoster` | As strict. It waits up to 10 s for relays to reload their own files, and removes no assertion. It does not bound how soon a block spreads, and nor did the test before |

Other tests that changed on the same day were not compared line by line.

## Folded into the checker

Two judges had two models of faults, feeds and bids, in 1,500 lines beside the checker's own. They had found their disagreements, and each new record had to be taught to both.
The audit is now `tollgate check --no-excuses`. The cost is independence: a mistake in `lab/evidence` now misleads both modes.

| The audit's check | Where it is |
|---|---|
| Its majority side, with no time to recover | `evidence.NewWithoutExcuses`. To convict a relay for answering while cut off, the checker's quorum of voters was the stricter, and stays |
| `true-past-slot`, `true-bad-bid`, `true-abandoned`, `P4-true-refusal`, `P5-200ms`, `P6-in-time` | Six rules that only this mode has |
| Every other rule | The checker's rule of the same subject. Where the audit was stricter, the rule tests `NoExcuses` |

With more cases, a rule that judges a share or the first of them can pass where the ordinary mode fails. So the mode judges each rule both ways, and keeps the worse.

Before the audit was deleted, both judged 400,000 small histories, made by adding up to four random faults, bids, answers and doctorings to a sound one. The audit convicted 247,096.
The mode convicted all but 15 of them, and called an answer wrong wherever else the audit did. Those 15 had two debts for one slot, which it now convicts too. It called an answer wrong in 160 where neither judge had, as it applies the checker's other rules with no excuses.
On four recorded runs, both gave the same exit status, failed requests and outages. The mode counts more missed promises, 131 for the audit's one on a run with many kills, since the audit had no rule for a refused bid or header.

## A move that the checker missed

A voter agreed to a move of seats, and was killed before the next sample. Two of five old voters reported it, so the checker kept the old seats, saw no quorum, and called 452 right answers wrong.
Believing any report would let a minority talk its way out of being cut off. Sampling just before each fault would move the faults, and still race. So a silent voter counts only if it keeps its seat and was lost between the samples around the move.

## A crowd with no evidence

Every bid of `replacing-crowd` is replaceable, so none was acknowledged, and P1 and P2 had no case. `replacing-crowd-firm` adds 20 firm bids a slot, of a few gwei, drawn after all others so that a seed's crowd is unchanged.
They also give the auction a floor, which hides any time with no bid. They were at first added to `replacing-crowd` itself, and a second reader put that workload back as it was.
P5 was tested all along, by rounds with one date. The verdict looked only at the settled round, which waits for answers that replaceable bids get after headers have stopped.
