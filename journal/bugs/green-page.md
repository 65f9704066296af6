# The page was green amid a cut, slow disks and heavy loss

**Found by** a tester (a model) in Chromium. The protocol routes round all three, and status reported only what the protocol could not do.

| Fault | Rule | Why not the simpler one |
|---|---|---|
| A cut between two relays | Messages for a voter take a hop, or it leaves two probes unanswered while gossip has it as up | Hops alone show at once, but a follower has none inside its region, and they are kept for whole regions |
| A slow disk | Every write takes 200 ms, over at least a second | A lower limit for the last write fires on one slow sync. So does a count of writes, as many share a sync |
| Loss | Two samples in a row of a peer's control packets lose over 3% by three standard deviations | The transport's own estimate takes a late packet for a lost one, and remembers 4,000 packets, which is minutes of an idle link |

On nine relays the page named each fault: loss about 6 s after it began, and the others within about 4 s. A peer that sends little took some 15 s to clear its loss.
Ten relays with 3% loss on every link and bursts of 400 bids a second logged no problem in 15 slots. Forty relays were not tried.
Under 40% loss, links also show as cut now and then, since messages do take detours.

**Outcomes.** A relay judged past slots by its own records, which lack a block that was sent to others, and whatever came while it was down. While a page is open, it now asks all relays once a slot.

**A devnet that outlived SIGTERM** did not recur in two starved runs of `replacing`, which both ended within 2 s. By reading, neither the judging of a history nor a load's backlog of digests heeded the signal. The command now leaves both behind. With a long history, `tollgate check` of v0.6.1 outlived the signal by 12 s, and now ends in 10 ms.
