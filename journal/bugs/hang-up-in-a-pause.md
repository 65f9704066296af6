# A relay that woke from a pause vouched for a node that had hung up

**Found by** a tester (a model), on running relays.

**How it showed.** Every relay was paused for 0.5 to 0.9 s. Meanwhile each node closed its stream, and then saw a reorg. In about one try of four the abandoned parent was served on waking, up to a second after the reorg.

**Cause.** A relay reads its feed before it answers, but it waited only for bytes. A stream's end has none, and the reader let the waiters go before it reported the loss.
One reply in that instant carried a tip that vouched, which peers believed for 400 ms.

**Fix.** The check also asks the kernel whether the stream has ended, and then waits until that is reported. It is still one system call while nothing waits.

Reading the code showed a second way. A pull that was held before the pause could be answered by an event that reads no feed, such as a finished write, and the reply claimed to be as fresh as the waking. It now claims only the pull's own time.

**Tests.** `TestCatchUpWaitsForTheEndOfAStream` fails without either half of the first fix. `TestAReplyToAPullThatWasHeldThroughAPauseIsNoFresherThanThePause` failed before the second.

**Failed attempts.** None.

**Cost.** A relay whose timers are 15 ms late understates its freshness to those that wait for proof, by up to 40 ms and the delay.
