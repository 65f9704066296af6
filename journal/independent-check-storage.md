# An independent check of storage and agreement

A model that wrote none of Tollgate ran this on 2027-01-08, on commits from d1007d01 on. It found no lost bid and no wrong byte. One round had two winners, and that is not explained.

Relays and gateways were real processes, on three cores. The clients, beacon nodes, simulators and judge were independent, and are not in this repository. The model read parts of the code while it tested.

## The load

Five builders bid in Gloas, in 6 s slots. Most blocks had 1,000 transactions from a pool of 2,000, a list of about 450 KB and up to three blobs. That made 15 to 60 bids a slot, far below the brief's rate.
One builder kept to one relay, two sent each bid to several at once, one had a gateway, and one spoke the stream with its own deltas. Every relay was asked for one date every 70 ms.

Each fault struck as many relays as leave a quorum: kills, pauses, cuts, flapping and one-way links, wipes, a flipped bit in every pack, and power cuts that drop unsynced writes. Three power cuts struck every relay.

## Promises and results

These are the promises about storage and agreement that are new since 694644c, or that rest on new code. Nine runs had 133 slots, on five or nine voters. One of them had small blocks, and one had no fault but want of CPU.

| Promise | Result |
|---|---|
| An acknowledged bid is read back exactly, though it is stored as a delta | Held for 2,761 bids, and again after every disk was wiped in turn, each once `repair_pending` was 0. The runs crossed the end of a sealed range |
| A served bid's envelope comes in 1 s, even if it is beaten, is replaced or its relay dies | Held. The slowest took 333 ms |
| No header is lower than a bid acknowledged 400 ms before, and a cut-off relay refuses | Held |
| One date has one winner, whatever crashes, pauses or is cut off | [One round differed](#one-round-with-two-winners) |
| A bid is called `outbid` only if a better firm one was sent | Held, also when it went to several regions while entries died |
| No builder can use a rival's pieces, or read its bids | Held. The streaming builder named rivals' transactions and lists, by whole and half names, and was asked for each. Timing was not tested |
| A replaced bid is not served 400 ms after the answer, and a stored one stands | Held in 44 slots, through three gateways. So did ten stories, such as a bid that is made firm while it is in flight, and a restart of two voters in three |
| A ban holds everywhere once its command returns | Held, at relays that were cut off or paused until then. With one out of reach the command took 2.6 s |
| Expired bids come from the archive, and their traces stay | Held for 82 and 92 bids with no pack left, also after wipes. A flipped bit in every volume gave no wrong answer. Only a folder was tested |
| A live backup has all that was stored when it began | Held for 54 bids, from two backups and an empty disk. The history was too short for `--since` to link anything |
| A folder of 694644c opens whole | Held for 30 and 43 bids, after a kill and after a clean stop |

A tenth run, once bids were copied to a spare region, kept the first six promises for 168 bids in 8 slots.

With the 400 ms set to -500 ms, the judge reported 82 faults in one slot, so those checks can fail. A devnet with a pool and random faults passed the project's own checker in 16 slots.

Rosters, levels, registrations, the judging of payloads and the simulators' line were not checked here. [The new forms](independent-check-formats.md) have their own check.

## One round with two winners

On 0e8329ac, while two networks shared the cores, four relays named one bid for a date. The fifth named a later bid, 309 ms after that date. No fault was on.

The promise needs a request to arrive within 150 ms, and the record did not say when this one was written. There are two possible causes:

- **The client was late.** Once it noted its writes, a starved run had 25 of about 1,400 leave too late. No timely request differed in that run, or in any later one.
- **The relay [missed part of the request's wait](bugs/n-uncounted-wait.md).** That bug was real, and is fixed.

## Refusals

- After a power cut of every relay, the next auction was refused, as [K16](bugs/k16-no-service.md) says.
- Healthy relays refused up to three of about 100 requests in some slots with faults, and 31 in one slot when the cores were starved.

## The check's own mistakes

- It took `auction_closed` for a false refusal. It now allows that only once the block is signed or attestations are due.
- Its beacon nodes gave no head slot, so nothing expired and the first run of the archive proved nothing. It now requires that the packs are gone.
- Its deltas were refused in one run, since their documented form had changed.
- Two runs of bans had no request after the command returned, and failed for that. Their slots are now 12 s, on three relays.
