# A gateway turned the data API's 429 into 503

**Found by** a tester of the clients (a model), on running relays of 5c96102.

**How it showed.** Of 60 queries at once, 28 got `unavailable` through a gateway and `overloaded` at the relay.

**Cause.** A 429 made the gateway try the next relay, and when none was left it gave an answer of its own.

**Fix.** The last relay's 429 is passed on.

**Tests.** `TestARelaysRateLimitIsPassedOn`, which fails without the fix.

**Failed attempts.** None.

**Cost.** None.
