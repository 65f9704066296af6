# When each bid was replaced

**The problem.** The data API listed bids that were higher than the one sold, and nothing said that they had been replaced. With a builder that lowered its bid in each slot, a tester (a model) found that 87 of 105 sales looked short.

**What is stated.** A time by which the builder had replaced the bid, or it had been withdrawn. It is the earliest stamp of a later step in its lane, or of news that it was lowered. Every stamp is after the offer that caused it, so the statement holds whatever a relay has missed.
Missing news can only make the time later, or leave it out. Relays' facts merge by taking the earliest.

| Question | Choice | What lost, on paper |
|---|---|---|
| Which time? | When relays could first pass the bid over, which is what an audit of a sale needs | When it was last served, which no relay knows. When the later offer came, which only its entry relay knows |
| Who says? | Every relay works it out from its lanes, as the slot ends | The entry relay, which may have died |
| Who writes it down? | The voters in turn, 300 ms apart. Each reads the slot's facts, and adds only what they lack | Every relay, which would store each fate a thousand times |
| How does a row get it? | Each voter adds what its own copy has, and the asker merges them | A read from a quorum for each slot of the answer |
| A bid that is sent again? | Its last sequence counts, and a firm sending counts over all | The first, which would call a standing bid replaced |
| By a bid or by a cut? | Not stated | A cut is only how a relay stands in for an offer that it has not stored, so builders and pools could not read anything into it |

The simulator's `true-fate` fails if a builder had sent nothing later by the stated time, and was not blocked.

**On running relays.** In one run of five, a builder lowered its bid twice, and both of its entry relays were killed before the slot. Both rows had their time, the first 136 ms after the lower bid was sent. The firm bid's row had none.

**Limits.** If every voter restarts during a slot, checkpoints bring back only each lane's top, so earlier bids get no time. A query over many slots reads each one's facts, which has not been measured.
