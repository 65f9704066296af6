# S5: validator deposits made bids late and headers be refused

**Found by** three testers (models), of the core under load, of beacon nodes and of limits, on running relays of 5c96102.

**How it showed.** With 400 deposits in each block, 15 relays refused up to 47% of headers. With 1,300 and a 100 Mbit/s uplink, bids took over 3 s. No disk took a bid with 2,800.

**Cause.** A header holds its block's execution requests. It went whole to every voter for each bid, and again in each reply of gossip until the asker had merged it.
Such a reply goes as bulk, so it queued, and the next pull asked again. The window counted none of these bytes, and the store refused headers over 512 KiB.

**Fix.** Requests of 4 KiB or more are left out of messages and named by their hash (`internal/peer/abridge`). The first relay to speak of them sends them, and any other that lacks them asks.
A large header weighs on the window once for each voter. The store takes headers of 2 MiB, which is more than the format's 8,192 deposits need.

**Tests.** `TestWhatHeadersShareReachesEachRelayOnce`, `TestALostPartIsAskedForAgainButNotAtOnce`, `TestAMessageThatWouldGrowTooLargeIsDropped`, `TestALargeHeaderWeighsOnceForEachVoter` and `TestTheLargestHeaderFits`.

| On four shared cores | 1,300 deposits at 100 Mbit/s: slowest bid | 400 deposits, 15 relays: headers refused in each slot, of 300 |
|---|---|---|
| The weight alone | 3.2 to 3.4 s | About 25 to 250 |
| Requests cut out of the encoded bytes, and a weight for each region | 0.4 to 0.6 s | 0 to 32 |
| **Requests cut out before encoding, and a weight for each voter** | 0.3 to 0.6 s | 0 |

**Failed attempts.** The first two rows. In the second, copying the requests into each message and out again took about a tenth of the CPU.

**Cost.** There are three new kinds of message, which earlier releases drop. While headers are large, fewer bids are stored: about 80 of 200 with 400 deposits, against 190 with none.
A relay that lacks a bid's requests hears of it a round trip later. A holder still gets them with each payload. Earlier releases cannot read a stored bid whose header is over 1 MiB.
