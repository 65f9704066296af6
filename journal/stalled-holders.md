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
