# No stranded bid was finished for 30 s after cores had been full (fixed)

**Found by** `TestFaults`, which failed one run of three. Twelve relays refused one date, as they had yet to hear that most regions held its winner.

**How it was traced.** 590 simulated bursts with three frozen voters never showed it. Running relays did, with that freeze in every slot (`experiments/scenarios/frozen-voters.toml`, three networks on six cores).
Holders that logged their stranded bids all had no backlog, and all counted the network as short of CPU. The failed run itself left no such log.

**Cause.** That mark lasts for 30 s after any long queue, and it turned finishing off. A bid that had won a date, had lost its holders and was then beaten was left to nobody.

**Fix.** It now stops finishing only while there is still some queueing.

| Three networks, of about 6,700 requests | Refused | Over 200 ms |
|---|---|---|
| Before | 162 | 17 |
| After | 0 | 29 |

Two of the three seeds were the same. The runs were minutes apart, on a busy machine.

**Test.** `TestHoldersFinishABidThoughCoresHaveLatelyBeenFull` had 285 of 950 refused. It now has none, though 54 take over 200 ms, since words are not pushed during those 30 s.

**A wrong guess.** A coordinator races no late holder for a bid that is beaten, even if it has won a date. Letting it took 168 of 72,000 simulated requests that were late or refused to 132, and was not kept.
