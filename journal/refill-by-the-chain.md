# The refill goes by the chain

The refill waited four slots on the clock, and then believed the balance (stake 3, reports-2 1). It knew a deposit only by its nonce (reports-2 2).

| How to know that a deposit is credited | Verdict |
|---|---|
| The balance has risen | Sales and others' deposits move it too |
| The receipt | It says nothing of the beacon node, or of the contract's queue |
| The head's branch lists the deposit | Exact, and needs only the beacon node. But it cannot show that a deposit will never come, and an old one is too far back |
| The wallet's nonce after the newest payload that the head builds on and that emptied the queue | It covers every transaction of the wallet's, even a deposit by hand, and needs no log. It needs the execution node to have that payload |

The last two are both used. Either settles a deposit. It stops counting against the limit only if the branch was searched back to its first try, the nonce is used, and no try has a receipt of success. So a node that has lost a receipt cannot raise the limit.

Nothing settled is trusted for 128 slots. It is checked again before the next deposit, since the beacon node may have gone back while the execution node has not.

A deposit in a pool is not called back when the need ends or a theft is reported. That would take a second kind of transaction, and could not be relied on.

The tests run go-ethereum's own chain and pool under Amsterdam's rules. That adds 24 indirect modules to `go.mod`, none of which is in the program.
