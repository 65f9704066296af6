# Spending only on bids that can still win

## The problem

With [the pipeline](pipeline.md) and [the window](window.md) in place, a bid on 40 separate machines took 40 ms more than the links in the
quiet phase, and 65 to 85 more in the burst. A profile of four us-east voters showed nothing to cut: the relay used 400 ms of CPU in the 800 ms around
a burst, and no function had a tenth of it but signatures, which had a fifth. The machines' tunnel used the rest, so the cost is packets.

So I counted which packets had been any use. From the top-bid streams of one run, these are the bids that any relay ever showed, of those uploaded in bursts:

| us-east | us-west | eu-west | eu-north | tokyo |
|---|---|---|---|---|
| 60 of 140 | 58 of 111 | 74 of 123 | 36 of 102 | 15 of 83 |

A bid from Tokyo needs 150 ms to be visible, and one from eu-west 110. While values rise everywhere, eu-west's bid of 40 ms later is better and
is visible no later. Over half of the burst's bytes won nothing, and all of them passed through us-east, beside the bids that did.

Listing every upload of a slot showed two more kinds of waste.

- **Whole bodies from senders that had yet to prove themselves.** In two bursts, 11 and 17 got past the 30 ms wait. Each took 40 to 250 ms of a
  relay that was also a holder, and none of those that I read was then stored.
- **Lower bids that looked like the last of the burst.** While a builder uploaded, its newer bids were hidden from the scheduler, so an older and lower
  bid seemed unbeaten for 20 ms and went early. With large payloads that took a grant, and the next real one waited up to 300 ms.

## Options for overtaken bids

| Option | Result |
|---|---|
| Far regions always send less (`far-regions-send-less`) | Tried earlier. It is wrong whenever the best builder is in a far region |
| Holders drop a bid once they know of a better one that is visible sooner | Not built. It needs no guess, but the bytes have crossed the ocean by then, chunks carry no rank, and later bids name the dropped pieces |
| Predict the other regions' next values | Not built. It fits one kind of traffic |
| **Yield after being overtaken** | Kept. `Valid` already tells every scheduler each bid's rank and the soonest that it can be visible |

A region leaves one more spacing for each of its bids that was overtaken since the last that was not, up to four. It stops when other regions fall silent,
and a bid with no rival in its own region never yields. So a quiet phase, and a far builder who leads, cost nothing.

All figures are bid-to-everywhere p50 / p99 in ms, from one run each on the third set of machines. Like runs differ by 30 ms at p99 there, so only the larger gaps mean anything.

| `kestrel` | Window, KB | No yielding | Up to 2 spacings | Up to 4 |
|---|---|---|---|---|
| Seed 401, 4 slots | 350 | 211 / 300 | | 205 / 271 |
| Seed 405, 6 slots, with every change below | 500 | 221 / 336, and P5 broken | 197 / 290 | 200 / 279 |

Tokyo's uploads in the bursts of the second row fell from 62 to 33, and the number shown from eu-west rose from 38 to 61.

## The other changes

| Change | Before | After |
|---|---|---|
| A lower bid does not go early, and a listed builder's upload holds back what it has beaten. With yielding, on 1,500 to 1,800 changing transactions | 274 / 488 | 253 / 435 |
| The same, on `kestrel-worst` | 327 / 579 | 313 / 557 |
| A window of 550 KB in place of 350, on `kestrel-worst` | 313 / 557 | 305 / 475 |
| The same, on the changing transactions | 253 / 435 | 263 / 515 |
| The same, on `kestrel` | 199 / 318 | 197 / 289 |
| The manifest goes straight to each region. The median of the quiet phase, with a window of 500 KB after | 181 | 173 |
| The manifest goes straight to all twelve holders. Not kept | 181 | 177 |
| An unproven body asks the scheduler who leads. Such uploads in one burst that I listed | 11 and 17 | 2 |

I chose a window of 400 KB, between two that I could not tell apart, because too large a window breaks agreement and too small a one only costs time.
The last change did not show in the p99 of one run (194 / 302). I kept it because it replaced a guess at whether a burst was on with the fact that matters.

## What failed, and my wrong guesses

- **I blamed the traffic for a slow seed, and it was one machine.** Seed 401 first gave 237 / 361 with 75% agreement. One relay showed each bid up to 160 ms after
  the others, and its host had stolen 532 s from it, where the rest had lost 5 to 66. With that machine replaced the same seed gave 211 / 300. Bid-to-everywhere
  is the slowest of 40 machines, so it finds the worst host. A relay that lags by more than the 30 ms wait for proof also breaks agreement.
- **I expected whole bodies to be the main cost.** With none at all, on that same machine, the run gave 240 / 427.
- **Three voters a region** gave 213 / 316 beside it, with 17% fewer bytes between regions and a quarter less gossip at the busiest relay. That is the operators' choice, and they pay
  for it in tolerance of faults.
- **My first hold applied to strangers too.** An existing test showed that one address could then delay a listed builder.

## What is left

The slow episodes that remain have two causes, which the step logs show. At a burst's start all five regions send at their full rate for 150 ms, before any has
been overtaken, and us-east's holders fall up to 100 ms behind. And a blob that appears in mid-burst holds up every bid that has it for 40 to 150 ms, while a busy neighbour
checks its proofs. Storing beside that check needs receipts that name the payload's root, and not only the bid, as [the pipeline](pipeline.md#what-may-be-stored-before-it-is-valid) explains.
