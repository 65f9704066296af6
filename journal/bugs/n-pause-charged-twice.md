# A pause was charged to clients, who then waited it out again

**Found by** a tester of the core (a model), on running relays.

**How it showed.** After a pause of 16 s a ready relay held a signed block for 9 s, and then answered `too_late`. After one of 6 s, unlisted builders' bids got 503 for three slots.

**Cause.** The queues that pace signatures and bodies charged a job its wall time, pause included. Admission did the same for a bid's quick checks, four times over.

**Fix.** A paced job is charged at most 100 ms, or 400 ms for a large body. A bid's checks are charged at most what its size could need.

**Tests.** `TestAPauseDuringAJobIsNotWaitedOutAgain` fails without the fix. `TestAPauseIsNotChargedAsWork` covers the second cap. On real relays the payload now comes in 0.5 s, and the bid is saved in 150 ms.

**Failed attempts.** None. CPU time was passed over, since a frozen virtual machine may count the freeze as such.

**Cost.** A job that really takes longer than its cap is charged too little. The queues' widths still bound such jobs to half of the cores.
