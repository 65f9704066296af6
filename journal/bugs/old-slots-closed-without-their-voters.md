# Old slots were closed as expired while their voters had no seat

**Problem.** A network of v0.6.0 changed over while followers stood in for two dead voters. The voters came back with their folders. Every expired slot's list was then 410 for good, though v0.6.0 gives them all again. One moved seat was enough after an earlier wipe.

**How we knew.** A tester compared the answers of real relays before and after: 13 of 24 differed, and none without the change-over. v0.6.1's folders passed, since that release copies rows to a new voter.

**Cause.** The seated voters' tenures proved nothing, so the slots were closed without proof. That verdict came before any tenure, and each voter gave up its tenures as its rows moved to the book.

| Option | Result |
|---|---|
| Wait for an unseated voter before closing | `REPAIR` would never reach 0 while one is dead. Not built |
| Close the slot again once tenures prove it | The book caches what is closed, and would have to read every unproved slot again. Not built |
| Keep the tenures, and let them prove a closed slot | Chosen. They are a few entries, and count while the voter's book does |

**What is left.** That proof is not replicated, so a later wipe can end it, as it did in v0.6.0. Such a slot gets 410, and not 503, while a voter that could prove it is silent.
