# S3: clients with no key used all of a relay's cores

**Found by** a tester of bad input and limits (a model), on running relays of 5c96102.

**How it showed.** 32 addresses posted 46 KB of gzip that held 30 MB of unused JSON. The relay used both of its cores, and headers took over 200 ms.

**Cause.** A bid was charged for its pieces, and these bodies had none. Inflating and parsing waited in no queue.

**Fix.** A body in gzip or JSON pays for the time that decoding takes, a millisecond at a time, in a fair queue with a quarter of the cores (`internal/web/toll.go`).

**Tests.** `TestStrangersDecodeBodiesWithinTheirShareAndKeepNobodyOut` fails without it. In the first case the relay now uses 0.2 cores, and its slowest header takes 7 ms.

**Failed attempts.** None was built. A charge by bytes misses gzip that is slow and yields little. A charge at the end lets all 32 start at once, and then leaves their whole class in debt for many seconds.

**Cost.** Unproved senders' gzip and JSON bids are read at a quarter of the cores between them. A listed builder's address has 50 ms for each bid, and then half of the cores. Plain SSZ and streams pay nothing more.
