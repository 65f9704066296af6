# G7: one bid could have killed every relay, and `/livez` saw no hang (fixed)

**Found by** a reader of the design (a model). No input is known that makes a parser panic.

**Cause.** Bids were parsed in goroutines with no `recover`, and a gateway sends a failed bid to the next relay. The reverse held for the protocol: `net/http` recovered a panic in the middle of a step, and the relay went on with half of it made.
A second answer to one request called a nil function. `/livez` took no lock, so it passed whatever was stuck.

**Fix.** `base/guard` turns a panic on a bid's bytes into that bid's failure, and logs it. A panic under the driver's lock ends the process, whoever called. A second answer is dropped.
`/livez` fails once a look at the relay's status, which takes the locks that clients need, has lasted 10 s. It counts ticks, so a pause of the process does not fail it.

**Tests.** `TestABidThatPanicsFailsAlone`, `TestARelayDoesNotGoOnAfterAPanicInItsProtocol`, `TestASecondAnswerIsDropped` and `TestAStuckRelayIsNotLive`.

**Second fix.** A tester (a model) read that a gateway had no guard where it reads an HTTP body, early or for an upload, or where it codes one. The one read is now guarded. A coder that panics forgets its lists, and the payload goes as it is, which covers relays' coders too.
The third path, the gateway's check of roots, had been deleted. `TestAPanicInTheReadOfABodyFailsOnlyThatBid` and `TestAPayloadWhoseCodingPanicsGoesAsItIs` fail without this.
