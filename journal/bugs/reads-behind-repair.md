# A holder's link fills with repair

Each voter that fetches parcels keeps within 80% of its own link. Nothing kept several of them within the link of the one holder that they all asked.
The excess waited in the transport's background queue, which read-backs share, and which drops what has waited for 5 s.

| | Unpaced | Paced by the holder |
|---|---|---|
| Longest queue, with two voters fetching over 8 Mbit/s on a fake clock | 2.8 s | Under 0.3 s |
| Mbit/s stored by three running relays with links of 50, in two spans of 12 s | 137 and 41 | 82 and 95 |
| Their slowest read-back, in ms | 206 | 289 |

Each is one run on busy cores, and no read failed in either. I first took the 41 for a stall, but the totals are equal, so parcels may only have finished together.
The harm has so been shown on the fake clock alone.

| Option | Verdict |
|---|---|
| A lower urgency for repair | Not built. A builder's reads could then starve repair, and parts would still be dropped |
| The holder paces its parcels in turns | All finish together, so the tests of "newest first" and of the forecast failed |
| **The holder paces them, newest slot first** | Chosen. It tells those who wait that the queue moves, or they would give up after 15 s |
