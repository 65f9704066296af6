# One stalled holder

## Which stalls matter

A launch has up to twenty holders. In the simulator, with seven voters a region and fast machines, one of them was paused for 400 ms as a bid of 1 MB entered. The figures are the ms until every other relay served it.

| Paused | From us-east: before | Now | From eu-west: before | Now |
|---|---|---|---|---|
| None | 147 | 147 | 159 | 159 |
| A holder in another region | 159 to 170 | 159 to 170 | 159 to 189 | 159 to 189 |
| A holder in the entry region | **437** | 171 | **385** | 160 |

A region's receipt needs all four, but the next region's stands in for it. The one place with no stand-in was the entry region, whose holders each forward a quarter of the payload to all the others.
Every holder then lacked a stripe, waited 25 ms, and asked the entry relay across the world, sixteen at once.

## The design

The transport already confirms each bulk message, within 10 ms. So a stripe's origin times its oldest unconfirmed stripe, and after 15 ms sends that forwarder's stripes by the others (`courier/stripes.go`).
The forwarder gets no more until it answers. That costs no packet while nothing stalls, and nothing changes on the wire.

The wait is twice the slowest recent confirmation if that is longer, and nothing is sent again while a second forwarder is overdue too. The "Now" columns are from a first form, with confirmations at once and a wait of about 6 ms.

**A mean was not enough.** With three times the mean wait, a burst that met full cores made busy forwarders look stalled, and their stripes added to the load. The story `too_few_cores` then lost its best bid with 8 dice of 16, where it had with 2.
Going by the slowest brought that back to 2.

## Spreading the leading region's sending

Four holders forwarded all that left the leading region, up to four far copies. With stalls handled, its other quick voters can forward too. [That lost before](slow-voters.md#what-failed), when each further machine was a further stall to wait for.

A holder leaves out the pieces that another entry relay has sent, which a mere forwarder cannot know. So the others get only chunks of large pieces that no relay is known to have, such as a builder's lists and bundles.
Bytes between regions with a pool were then 312 MB a slot, against 313.

`osprey` in the simulator, two slots on each of three seeds. "Saved" is the mean from the grant of us-east's bids in the bursts. "Busiest" is the most MB that one relay sent between regions in them.

| Machines | Busiest: before | Now | Saved, ms: before | Now | Everywhere, p50 / p99: before | Now |
|---|---|---|---|---|---|---|
| Fast, one seed | 69 | 47 | 150 | 147 | 154 / 196 | 153 / 198 |
| Fast, with tenants | 59, 52, 57 | 43, 44, 51 | 166, 155, 165 | 163, 154, 170 | 220 / 351, 200 / 294, 215 / 326 | 223 / 371, 196 / 302, 216 / 320 |
| Fast, with half the cores | 38, 33, 38 | 28, 25, 26 | 180, 176, 178 | 174, 175, 180 | 192 / 265, 201 / 328, 189 / 267 | 188 / 263, 197 / 326, 191 / 266 |
| Small | 19, 26, 18 | 16, 26, 10 | 244, 233, 261 | 228, 222, 244 | 279 / 581, 334 / 601, 279 / 459 | 266 / 537, 267 / 719, 258 / 589 |

The busiest relay sends about a quarter less, and small machines gain at the median. p99 shows no gain, and was worse on two seeds of three on small machines, where like runs differ by as much.
It costs one more hop inside the region for a third of the stripes, which by my count is about 2% more bulk packets. On 20 small machines `kestrel`'s p99 fell from 251, 280, 228 and 238 to 231, 249, 213 and 220.

Forty running relays on one machine share their cores, so there is nothing to spread. There `osprey` took 162 / 253, 160 / 206 and 158 / 202, against 169 / 236, 162 / 207 and 158 / 195, on new seeds. It has not been run on separate machines.

## What was not kept

| Design | Result |
|---|---|
| A fifth holder in every region, of which any four make the receipt | It hides a stall in the entry region wholly: 147 ms in the first table. Elsewhere it gains nothing, since the stalled holder heads a stripe that the other four need. It costs a quarter more copies, and [packets are what fills small machines](where-the-time-goes.md) |
| The same holders for every entry region | 428 MB a slot against 449, but on small machines 381 / 1,090 against 339 / 799, on one seed |
| Sending eu-north's copy by way of eu-west, which the links allow for free | Not built. One stall in eu-west would then delay two receipts, and cost 67 ms where it costs 23 |

## What this does not cure

I expected `--tenants` to show a gain, and it does not: on one seed 221 / 371 against 225 / 390, and 162 / 221 against 164 / 230 until most relays. Nor did a model in which every machine pauses for up to 150 ms once in 6 s:
169 / 289 and 166 / 280, against 171 / 289 and 167 / 283. Refetches halved in both. Grades already keep the machines that often stall from holding, and the last relay to serve a bid is a stalled one whatever the holders do.
So this removes a rare delay of up to 300 ms, and does not move those p99s.

**A launch with no spare region still waits for a stalled holder abroad,** until its neighbours have asked for the stripe and a hedge has been synced. With spares turned off in the story, such a bid took 370 to 480 ms, against 170 to 180 when calm
and 220 to 230 for a stall in the entry region. Crowded networks do without spares, so that is the next thing to cure. Parity across a region's stripes, with a fifth holder, would do it for about a third more far bytes. It was not built.

The variants are in [the experiment](../experiments/stalled-holders).

## What a tester found

A model played seven runs with about 700 faults, two of them beside v0.7.0, and found no lost or wrong bid. It found one cost, which is open.
The list of neighbours is renewed only at a launch, so the first bid after two or three of them pause still sends them stripes. Holders then asked for pieces 10 to 27 times a run, against 0 to 5 before, and that bid took 10 to 35 ms longer on a busy machine.
