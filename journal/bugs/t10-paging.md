# T10: a slot with over 500 bids could not be listed, and paging never ended

**Found by** the testers of the core and of the clients (models), on running relays of 5c96102.

**How it showed.** With 600 bids in a slot, every page had the same 500.

**Cause.** The cursor is a slot, and a page was at most 500 rows.

**Fix.** Without `limit`, a page of received bids has all of its first slot, and a row of the next if there is one. The documented paging then always moves on, and clients need no new parameter.
A relay gathers such a page 20,000 rows at a time, each part from a quorum, and writes each as it comes. So a page of any length takes the memory of one part.

**Test.** `TestAPageGoesPastItsFirstSlot`, `TestASlotWithVeryManyBidsCanBeListed` and `TestAListInPartsComesWholeOrBreaksOff`. One of three running relays listed all 21,003 bids of a slot in 2 s.

**Failed attempts.** The first fix held a whole page in memory, and so refused a slot of over 20,000 bids with 413.
It also left the gateway passing on 2 MiB at most. A tester of the clients (a model) then got 503 there for a slot of 3,201 bids.
Raising that to 16 MiB let a gateway hold as much for each of 64 look-ups. It now holds 1 MiB, and passes the rest on as it comes: `TestALongAnswerIsPassedOnAsItComes`.

**Cost.** Such an answer can have over 500 rows. If a relay fails after the first part, or after the first 1 MiB at a gateway, the client's connection is cut and it must ask again.
A tester of the clients (a model) showed that a gateway of 5c96102, which passes on 2 MiB at most, gets 503 for a slot of 3,804 bids where it got the best 500. It still gets those with `limit=500`.
A relay cannot tell that gateway from a client that pages, so this stays, and the upgrade's steps name it.
