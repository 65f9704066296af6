# A short stall stopped 1,000 relays for good

**How it showed.** On separate machines, `osprey` on 1,000 relays sold its first slot. A reorg followed, and from then on every relay said that it could not reach a majority. The same seed did not repeat it.
Pausing all 35 voters for 2.5 s as an auction opened did.

**Cause.** A follower's packets rose by about 600 a second with each slot, to 3,400, where 250 is usual. Its goroutines showed why: 54, 144 and then 233 calls to voters were open at once.
Every relay reads a quorum for each auction's terms. When its own voter is late it asks every region, then every voter, then starts again beside that, for every auction in the window.
Each voter was serving its limit of 1,024 calls, gossip was lost among them, and so nothing ever finished.

**Wrong guesses.** I had blamed the reviews of slots, which were a real but smaller load, and then repair for the failed reads after a region's death.

**Fix.** With over 64 followers, a follower makes no call for a quorum while its gossip is stale, since it could not serve then anyway. It comes back 2 ms later for each relay before it, so that 1,000 take two seconds.
It waits as much longer for its own voter before it reads the quorum itself. That is the cost: if a region's voters die just as an auction opens, its last follower serves about 2 s later than it would have.

| 1,000 relays | Before | After |
|---|---|---|
| A reorg, seed 9401 | 1 of 4 slots sold, and 76% of headers refused | 4 of 4, and 0.6% |
| The same, with the voters paused | Calls still piling up 27 s later | 4 of 4, and 4.7%. Headers were served again within 6 s |
| us-east dies for 15 s, and a tenth of the followers restart, seed 9402 | p99 5,729 ms, 4% refused, 83 violations | p99 595 ms, 1 of 4,038 refused, no violation |

Each cell is one run. Other tenants took up to 56% of a machine during the later ones. The first two of those still broke the rule that 99% of headers come within 200 ms, and the paused run broke three more rules on service.

**Left.** A second reader (a model) noted that the wait counts from the last call that saw stale gossip. So repeated short stalls could keep the last followers out, which is [H3](h3-followers-stay-out.md).

**A fault of the rig.** The first run also shows six acknowledged bids denied as unknown. Those answers came 8 s or more after its relays were stopped, from the next run's empty network on the same ports. The six were never read back.
