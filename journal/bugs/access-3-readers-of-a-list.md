# Readers of one validator's address list stalled a relay (fixed)

**Found by** a tester of guards (a model), on running relays at v0.7.0.

**How it showed.** A validator had signed a filter, and the list of 10,000 addresses had since changed. With 1,000 connections reading that validator's list, a header took 1,770 ms, and the relay had 564 MiB.

**Cause.** Each request joined, sorted and indexed both lists before it paid, and kept its copy while it waited.

**Fix.** The joined list is cached by its two digests. Whoever misses the cache pays first, so cycling through old editions gains nothing. An auction's own list is not paid for, since it must wait behind no reader.
In the same case the slowest header then took 95 ms, and the relay had 193 MiB, in one run.

**The same mistake elsewhere.** Every public endpoint was read.

| Endpoint | Change |
|---|---|
| Terms that name builders | The token is screened, and the request pays, before the list of builders is read |
| The data API's lists, and `members` | They claim their memory before they wait for their turn. Finding rows already had a budget |
| `slot_sales` | It claims memory, and pays for all its rows |
| The home page | It pays for its template |

Merging the two lists for each reader, after payment, was not built: each would still hold a copy.

**Cost.** A request with a wrong token and an unknown name gets 401, where it got 400.

**Test.** `TestReadersOfASignedFilterShareOneListThatTheFirstPaysFor`. The other endpoints' changes have no tests of their own.
