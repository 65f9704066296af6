# A staked bid was signed while no beacon node could publish

**Found by** a tester of [D3](d3-undeliverable-bid.md)'s fix (a model), as a lead.

**How it showed.** Every node said `el_offline`, or froze, with its event stream open. Over 4 s later a relay signed a bid from the stake.

**Cause.** A node's health was checked only as its stream opened, so it counted as a publisher until that had been silent for two and a half slots.

**Fix.** Each node is asked twice a second (`chain/beacon/fitness.go`). A relay with none that is fit tells its peers that it cannot publish, and status shows the node as
down. What the node says of the chain still counts.

**Tests.** `TestANodeThatAilsBehindAnOpenStreamIsNoPublisher`, and for N12 `TestANodeThatRecoversBehindALimitingProxyIsAPublisherAgain`.

**Failed attempts.** The first version took any quick error for health, and an independent tester (a model) lost stake behind a proxy that answered 503. Only 429 is excused now.
That left a node down for as long as its checks got 429, as another tester (a model) showed (N12). Taking a 429 for health could sign stake that no node can deliver, so such a node is asked for its head instead.
An executed head clears it. If the node had called itself syncing or without its execution node, that head must be of a later slot.

**Cost.** Two more requests a second to each node. A fault is seen only after 0.5 s, or 3 s if the node has frozen. A node that ails behind a limit gets two more.
No check can cover one that begins after the signing.
