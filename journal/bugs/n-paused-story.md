# A paused relay blamed the proposer for a missed slot, and paged nobody

**Found by** a tester of the operator's tools (a model).

**How it showed.** The serving relay was paused as a timely signed block reached its socket. After 2 s the story said "the proposer was late", and no alert fired.
After more than two slots it said that no signed block came.

**Cause.** A request was dated when the relay read it. Requests for a slot more than two behind were dropped, the record still counted as whole, and a slot that closed during a pause was never reviewed.

**Fix.** A request is dated by its arrival at the machine. A relay that has slept through a slot marks its records as partial, and reviews those slots once the waiting requests have been answered.

**Tests.** `TestARequestThatWaitedForAPausedRelayKeepsItsArrival`, `TestABlockThatWaitedOutALongPauseIsRecorded` and `TestARelayThatSleptThroughASlotIsNoWitnessThatNoBlockCame` each fail without their part.
The late review was seen only on running relays, where the tester's two cases and their control pass.

**Failed attempts.** Marking the records alone gave `unknown`, which is true but pages nobody. A review straight after the pause came before the block had been answered.

**Cost.** None. Only Linux tells when a request arrived.
