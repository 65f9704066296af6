# Tables answered under a forgotten roster while the voters waited for the operator

**Found by** a tester of the fixes (a model), in the code. A developer (a model) showed it on running relays.

**How it showed.** A voter was replaced while another was down. The two old voters that knew of it lost their disks, and the new one stopped. The old voters rightly waited for `tollgate recover --lost-disks`.
Yet `REPAIR` was 0, and the data API gave 200 with an old fee recipient and without a delivered block, 60 times of 60. Some wrong answers came even after the new roster was back.

**Cause.** The tables had a rule of their own: a copy was whole once it had taken in every voter's. And a voter that had yet to recover counted toward a write, though it may have forgotten that its roster was replaced.

**Fix.** The protocol says when a voter has recovered under a roster that has no successor. Until then its tables count in no read or write, and having heard every voter does not make them whole.

**Tests.** `TestAQuorumThatLostItsDisksWaitsForTheOperator` now queries real relays, and failed before the fix. So do `TestEveryVotersCopyMakesAWipedOneWholeOnlyOnceItHasRecovered` and `TestAVoterThatHasYetToRecoverIsPartOfNoQuorum`.
In the first case all 60 queries now get 503, and the right answer once the new voter is back.

**Failed attempts.** None.

**Cost.** A voter that has rebooted or lost its disk helps to confirm a registration only once it may vote again.
