# One failed request left the next epoch out of the list of proposers

**Found by** a tester of the clients and connectors (a model).

**How it showed.** A beacon node gave one 503 for the next epoch's duties, in an epoch's last slot. `GET validators` was then a 200 without the slot on sale.
If the first of two nodes always failed that request, the list lacked the next epoch for good, though the second node and every peer had it.

**Cause.** The failure replaced the good list with none, and the first node's list was used however short it was.

**Fix.** A failure keeps the list that is held, unless the chain has changed. A list with both epochs comes before one without, and is borrowed from a peer if need be.
A list that stops short of the slot on sale is refused.

**Tests.** `TestTheNextEpochsDutiesOutliveARequestThatFails` and `TestTheNextEpochsDutiesComeFromWhoeverHasThem` each fail without their part. The tester's two cases and their controls pass on running relays.

**Failed attempts.** None. Refusing every list that lacks the next epoch was passed over: if no node would name it, no builder could learn any proposer.

**Cost.** If no node in reach names the next epoch, the list and Gloas payment caps get 503 in each epoch's last slot.
