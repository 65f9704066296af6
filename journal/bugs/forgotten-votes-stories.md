# Three stories of forgotten votes could catch no mutant, and two passed by luck (fixed)

**Found by** a run of the simulator's tests at 5b547794, in which `TestVotersThatForgotTheirVotesWait…` failed twice.

**Cause.** Both need the entry relay to ask for votes between its return and the expiry of the old ones. That left it 230 ms, and its tries are 190 to 320 ms apart. They failed with 17 and 16 sets of dice in 40. The relay was right not to acknowledge the bid.

Since holders [finish a stranded bid at any time](outbid-by-a-stranded-bid.md), the third region also gave the bid to the other two. So no quorum could lack it, whatever rule was taken out.

**Fix.** The entry relay reaches the third region 100 ms sooner, and copies and detours are lost while it is away. The checks are the same, and the relays are unchanged.

| Of 40 sets of dice | Before | After |
|---|---|---|
| The three stories pass | 23 or more each | 40 |
| `P2-fresh` catches "recovery waits out old votes" | 0 | 40 |
| `P2-fresh` catches "a vote expires" | 0 | 29 |
