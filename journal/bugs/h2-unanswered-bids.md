# H2: a bid could go without an answer

**Found by** a reader of the project's records (a model). Two bids had had no answer for 8 s on overloaded cores, and one had none at all. No record of those runs was kept, so their own causes are not known.

**Cause.** Each step of a bid had a limit, but the whole had none. Its waits for a grant, a signature check, an upload, a place for its blobs, a simulator and a quorum could add up to over half a minute.
A node that is dropped, as when the level rises past the relay's, answers none of the requests that it has in hand.

**Fix.** The driver, through which every bid, signed block and read-back passes, refuses what is still open after 14 s. An upload that is under way is ended first.
The answer is `unavailable`, which leaves open whether the bid lands, so the node's own work goes on. The rule is in the driver since it must outlive any node. The simulator still demands that nodes answer by themselves.

**Tests.** `TestARequestThatNoNodeAnswersIsRefusedInTime` fails without the fix. `TestAnOverdueBidIsAnsweredOnlyWhileItsBodyIsNotBeingRead` has the order. No bid was made to hang on running relays.

**Cost.** A bid that would have been acknowledged after 14 s is refused.
