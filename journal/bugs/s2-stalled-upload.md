# S2: one stalled upload kept a better bid out

**Found by** a tester of bad input and limits (a model), on running relays of 5c96102.

**How it showed.** A listed builder claimed a high value, uploaded 8.4 MB and went silent. A rival's bid of 50 waited 1.2 s, and the slot went to the first builder's bid of 3.

**Cause.** The bytes of an upload weigh on its region's window until receipts come, and none can come for one that never ends. So it held the region for 1.5 s.
An upload that trickled did the same by another way, since a region uploads one bid at a time.

**Fix.** An upload that has not ended holds others back for 200 ms at most. It weighs again once it ends. At most 4 MiB of it, besides new blobs, leave before it is checked, since other bids queue behind those bytes.

**Tests.** `TestAnUploadThatDoesNotEndHoldsTheRegionOnlyBriefly` has both ways. The simulator has `TestAnUploadThatBreaksOffKeepsNoBetterBidOut`, with a mutant. Both fail without the fix.
`TestLittleOfAHugeUploadLeavesBeforeItIsChecked` covers the cap. On real relays the rival's bid is now saved in 10 ms.

**Failed attempts.** None. Dropping the weight at the first 30 ms of silence was passed over: it misses the trickle, and honest uploads pause that long when CPU is short.

**Cost.** Uploads that take over 200 ms may overlap. The part of a bid past 4 MiB of new bytes leaves only after the upload. A listed builder can still delay rivals by 200 ms at a time, until it has had its six unproven grants.
