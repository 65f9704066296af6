# The check after the last fixes

A tester (a model) that wrote none of the system ran c0213ff8 unchanged, as separate processes, on new seeds. It used the harnesses of [the bid path](last-check-bid-path.md) and [the forks](last-check-forks.md), which are not in this repository.
Up to five networks shared six cores, which was too many for the crowds.

**No acknowledged bid was lost, no date had two winners, and no header was stale or replaced.** P9's 400 ms was broken in one narrow case. Three sold blocks in crowded runs got no envelope, and only one of those could be traced.

## The promises

| Promise | Checked by |
|---|---|
| P1 to P3, which are the brief's first three, and P5, P7, P8 and P9 | The bid path's checker, on all that clients sent and got back |
| P4, the brief's fourth | The same, but too loosely, as told below |
| P6 | The same, but only for early or wrong envelopes. No proposer signed twice |
| P10 | The forks' checker, on 348 leaves |
| The brief's 200 ms, 40 relays and 10,000 bids a second | Not checked |

## The runs

| Run | Result |
|---|---|
| Seven in Gloas under faults, seeds 91701 to 91707 | Five passed, and two each lacked one envelope. All 9,078 read-backs were exact, and 8,732 dates had one winner. Five early `too_late` were excused for wrong clocks, and not read |
| One in Fulu, the two cases of the failed twin, and the change-over from v0.6.1 | Passed |
| Into Izar, seed 91721 | Failed the rule that a quorum takes bids, in one slot. Every relay was down as its preferences were sent, which is C15. It passes without that outage. A wiped relay's [takings](bugs/false-takings.md) were also too low |
| A failed bid beside a good one of its builder, in six ways, two with simulators that disagree | The good bid was always served, and read back |
| Invalid twins as collateral is raised | **Broke P9,** 7 times of 7, and [is open](bugs/failed-twin.md) |
| A header, a restart of every relay, and then the signed block | After kills the envelope came in 250 ms. **After a reboot or torn checkpoints it never came.** P4's exact conditions allow that, but the short list in the promises does not say so. K16 now does |

## The missing envelopes

Seeds 91705 and 91706 had 100 and 150 replacing builders, and kept no logs. Both passed when run again with logs, which does not clear them. **They are unexplained.**
Two more runs like the second then went side by side. One passed, and seed 91741 had one envelope missing and two replies after 1.15 to 1.2 s.

In that slot every relay said that it reached no majority, for about 10 s, with no such cut in force. The other network on those cores did the same for four of those seconds.
Alone, seed 91741 kept the six cores 75 to 95% busy, and delivered 22 of 22 in time. Its answers of 503 fell from 4,009 to 327.
So that one was starved, as in Y3 and Y5. But starvation can lose an envelope, which Y5 now says.

## The checker against the promises

| Rule | Verdict |
|---|---|
| Corrected: a sequence with the standby flag is `malformed` | Right by the format. It allowed that answer, and did not demand it |
| Corrected: a spoilt transaction may get `wrong_attributes` or `unknown_parent` | Wider than its reason. It also passed `abandoned_parent`, and bids that name their root |
| Corrected: a block in both layouts has two rows | Sound, but it did not ask that both were sent whole |
| P4 | **Looser than the promise.** It timed from the chain's broadcast, up to 300 ms after the request, and never timed the reply. A repeat of seed 91706 passed with four replies of 1.2 to 1.3 s |
| P5, and a relay that is cut off | Looser. It left out requests written 130 ms after their date, and allowed 500 ms for 400 |

A copy with all of these tightened judged four runs. Beyond the P4 failures above, it objected only to `bad_payload` for an aborted upload, which was the copy's own mistake.
It still times P4 only for the first envelope and a 202, and excuses any second in which no quorum was free of faults.

## Leads

The day's changes to the core and to records were read, and gave no other find. Not tried: rival changes of terms with one date, a follower's clock as voters restart, and anything that landed after c0213ff8.
