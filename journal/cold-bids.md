# Whole bodies with new blobs

## The problem

Timing each shape of traffic against 3e12890 (`experiments/shapes.sh`) found one that had become worse. With every bid in JSON and gzip, on five
2-core relays, bid-to-everywhere p99 was 501 to 661 ms against 394 to 487. The slowest were bids with blobs that no builder had sent ahead.
All figures here are from a shared 32-core machine, with the rival builds running side by side.

I expected the cause to be inflating, which is three quarters of the 40 ms that such a body takes to read. That had not changed. Three other things mattered.

## One core checked all nine blobs

Checks [left one core free](blob-library.md), which on two cores halves their speed. A relay with no neighbours has nobody to share them with.
`BenchmarkNineBlobs`, pinned to two cores, also times a millisecond's urgent work meanwhile. These are three runs of each:

| The last core | Nine blobs, ms | Urgent work p99, ms |
|---|---|---|
| Left free | 273, 275, 298 | 5.0, 4.7, 3.9 |
| Used like the other | 157, 178, 191 | 6.2, 5.8, 6.7 |
| **Used at nice 10** | 163, 208, 216 | 6.2, 5.7, 5.7 |

I thought that a low priority would hide the checks from urgent work, and it does not: either way they cost it 1 to 2 ms at p99 while blobs are queued. With no spare
threads it was 5 to 13 ms. The priority stays so that a flood of junk blobs cannot take the last core from the relay, which follows from the scheduler's
weights and was not measured. If that core is slow, the next free one starts the check over. The shape's p99 went from 557 and 558 ms to 484 and 448.

## JSON was not cut through

Its pieces left, and its blobs' checks began, only after the last byte. The decoder now hands each one on as it is read. In four pairs of runs with equal seeds the
median fell from 225, 233, 238 and 233 ms to 214, 217, 215 and 215.

A JSON body's signature comes last, so these pieces leave unsigned. That needs a grant, which an address gets only for a key with which it has bid validly. Such an address
could already replay a signed trace over junk.

## A bid's own news kept its blobs from being sent

The tail hardly moved, and the same bids were slow in every run of a seed, by one round trip and 25 ms. Logging each refetch showed holders asking for blobs that the entry relay had never sent.

`Valid` names a bid's holders, so that other relays need not send them the same blobs. But the entry relay heard its own `Valid` before its sending queue had run, and
left the blobs out. A forwarder could do likewise, since `Valid` comes straight and the blobs do not. Blobs that had gone ahead hid this, and in the headline case nearly all have.

Now only a relay that has no part in a transfer takes it as done. With equal seeds p99 fell from 444 to 304 ms on 15 relays, and from 419 to 360 on five. On 40 relays, the headline case
had 216, 237 and 271 ms before, and 213, 313, 234 and 230 after, which does not tell them apart. Its bytes between regions rose by up to 3%.

## Left alone

A bid with nine new blobs still waits for their proofs before its copies are synced. Doing both at once [is unsafe](pipeline.md#what-may-be-stored-before-it-is-valid).
