# A request that waited in the relay's own queue got another winner for its date

**Found by** a tester of the core (a model).

**How it showed.** 200 Gloas bid requests with one date reached a relay together. Those that waited 150 ms for a signature check got a later winner than the rest.

**Cause.** The date was compared with the time at which the node saw the query, so an old one was taken for a wrong clock.

**Fix.** It is compared with the request's arrival, which the kernel gives on Linux.

**Tests.** `TestADateBindsARequestThatWaitedInTheRelaysOwnQueue` and `TestARequestsAgeCountsFromItsOwnArrival`.

**Failed attempts.** None.

**Cost.** Such a request gets 503 if its date's winner has been overtaken for 200 ms. One system call for each request that misses the snapshot.

This rule has since been replaced: [every date binds](../every-date-binds.md).
