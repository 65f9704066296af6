# A gateway waited 2 s after a login that got `unavailable`

**Found by** a tester (a model), by reading the code. A test of the gateway against the real builders' API then showed it.

**How it showed.** A relay that has just started says `unavailable` until it knows who may bid. The gateway then left it alone for 2 s, and a bid waits only 1 s for a stream.

**Cause.** Every refusal of a login was paced as a final one.

**Fix.** This one is tried again after 250 ms, as a failed connection is.

**Test.** `TestALoginThatGetsUnavailableIsSoonTriedAgain`.

**Failed attempts.** None.

**Cost.** Up to four signature checks a second for each gateway, at a relay that is unavailable.
