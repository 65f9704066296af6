# T10: a slot with over 500 bids could not be listed, and paging never ended (fixed up to 20,000)

**Found by** the testers of the core and of the clients (models), on running relays of 5c96102.

**How it showed.** With 600 bids in a slot, every page had the same 500.

**Cause.** The cursor is a slot, and a page was at most 500 rows.

**Fix.** Without `limit`, a page of received bids has all of its first slot, and a row of the next if there is one. The documented paging then always moves on, and clients need no new parameter.

**What is left.** A slot with over 20,000 stored bids gets 413, unless the query has a `limit` or a narrower filter. A unit test shows it. It has not been seen on relays, whose pacing stores far fewer over long links.
A higher bound would let one reply take the memory of every stranger's connection, and a cursor within a slot is no part of the standard API.

**Test.** `TestAPageGoesPastItsFirstSlot`. `TestASlotWithVeryManyBidsCanBeListed` is expected to fail.

**Failed attempts.** The first fix left the gateway passing on 2 MiB at most. A tester of the clients (a model) then got 503 there for a slot of 3,201 bids. It now takes 16 MiB: `TestTheDataAPIsLongestPageIsPassedOn`.

**Cost.** Such an answer can have over 500 rows.
