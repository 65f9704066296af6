# Sending pieces ahead of their bids

## The problem

I split bid-to-everywhere by the time in the slot, in a run on 40 separate machines (f8bc132 with 40 ms turns, four slots):

| Best-so-far bids | Count | p50 / p99, ms | Over 225 ms |
|---|---|---|---|
| The first 200 ms of bidding | 24 | 254 / 322 | 17 |
| The steady phase, from its second second | 478 | 181 / 248 | 21 |
| The burst | 941 | 200 to 210 / 258 to 278 | 171 |

I had blamed the miss on each slot's first bids. They are the slowest, but four fifths of the late bids are in the burst.
Tracing (`TOLLGATE_LOG_LEVEL=debug`) showed one cause behind both: a payload's steps ran one after another, and each relay
on the way sent every copy itself. With interfaces of 500 Mbit/s, a cold payload took 50 ms to check, 84 to get through the
gate to the farthest lead, and 56 from there to the lead's three holders. In the burst, a new blob is in every builder's next
bid, so all five lanes waited for its proofs at once, and only then began to send.

The gate carried payloads for one reason: it remembered which blobs the far leads had.

## Options

| Option | Result |
|---|---|
| Forward each packet as it arrives, along a chain of holders | Not built. It needs a streaming transport, and a lead would still wait 50 ms for the gate's two far copies. |
| Store a bid while it is checked, and let its header follow | Not built. It hides the most, but puts bids that may be invalid on disks, where searches, repair and the data API find them. |
| Tell entry relays which holders have which blobs | Not built. Followers would learn 130 ms late, and each blob would still leave through one interface. |
| **Blobs go to every voter, apart from bids** | A voter already got each new blob, to check it. It now shares the blob as well, so seven interfaces work at once, during the check. The gate then has nothing to remember, and the entry relay ships straight to the leads. |
| **Stripes** for 512 KB or more | Each of four holders forwards a quarter. No relay sends more than one payload's worth. |
| Stripes from 128 KB | Lost: four times the messages for the usual 250 KB. |
| **Pieces leave before the check ends**, if it will be slow | Holders keep them in memory. Nothing reaches a disk until the bid is valid and launched. |

All of this is hints. A shipment still lists every piece, its receiver still checks the root, and it asks for what did not come.

## Measurements

`kestrel` on one 32-core machine that other work kept a third to two thirds busy, three slots a run, seed 11, and
`relay.bulk_mbit=500` to stand in for slower interfaces. Builders' uploads are not slowed. The first two rows were run together,
and the others alternately, half an hour later on a quieter machine. Four runs between them were swamped by other work, and are left out.

| Commit | First 200 ms: p50 / max, ms | Burst: p99 of its first 200 ms, of the rest | All: p50 / p99 | MB a slot |
|---|---|---|---|---|
| 81f556c | 337 / 398 | 265, 255 | 203 / 276 | 144 |
| Blobs apart, direct, stripes (3bd939b) | 230 / 290 | 285, 258 | 200 / 275 | 141 |
| The same, with the faster blob check (3c52038) | 222 / 241; 236 / 250 | 231, 218; 254, 253 | 183 / 225; 194 / 252 | 139 |
| And ahead of the check (2f9342f) | 225 / 240; 217 / 236 | 213, 211; 252, 238 | 183 / 216; 188 / 242 | 140 |

A slot's first bids gained over 100 ms. The first change did nothing for the burst's tail, which on that machine followed how
busy the cores were. The last gained about 10 ms in both pairs, which is within the noise of two runs.
Sharing blobs with all five regions cost no bytes: it replaced one copy for each lane.

At the default `bulk_mbit`, two seeds each, on the same busy machine:

| | p50 / p99, ms |
|---|---|
| 81f556c | 186 / 335; 190 / 259 |
| **3c52038** | 180 / 223; 183 / 239 |
| With stripes from 128 KB (`stripes-128k`) | 199 / 363; 179 / 274 |
| With a turn every 25 ms (`turn-25ms`) | 214 / 314; 194 / 297 |

I expected that a gate with less to carry could give turns faster. It could not: more launches still cost more in queues than
they save in waiting. The burst's profile is flat. Of the relays' CPU, packets take 30%, the scheduler and its monitor 16%,
and the courier, the store and allocation about 8% each.

## What it costs

- Pieces of a bid that turns out invalid may have crossed an ocean. That needs a turn, and a failed upload loses its builder
  the turns for five minutes. That did not deter strangers, who can change keys: one refused 2 MB bid sent 4.8 MB across regions,
  and the gates pace only launches. So only listed builders' pieces leave unchecked.
- Anyone who may bid can have blobs shared, so that stops at 96 a slot. A builder that uses those up makes each later blob
  travel with its bid, or be asked for.
- A holder that dies takes its stripe with it. The lead then asks the entry relay, which costs 40 to 80 ms and a round trip.
- A receiver cannot tell a late bundle from a lost one, so it waits 40 ms before it asks, and again while pieces keep coming.

Not built: checking each blob while the rest of the upload arrives. It would hide about 20 ms of a slot's first bids, on slow interfaces only.
