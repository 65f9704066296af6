# M26: a Gloas payload that no engine had run counted as valid (fixed)

**Found by** a tester of the clients (a model), on running relays with a mock that follows the Beacon API.

**How it showed.** One node of three imported an invalid payload optimistically, and dropped it 3 s later. Every relay listed it as delivered. Its builder owed nothing, and was not suspended.

**Cause.** The relay read `execution_optimistic` from the block's header. From Gloas on that is about the payload that the block builds on.

**Fix.** A payload counts as executed only if the node's head is not optimistic either, and the start of the envelope's JSON does not say that it is. Teku's reply has no such flag at 82925a34, so both are read.

**Test.** Three cases of `TestANodesLackOfAPayloadCountsOnlyIfItCouldHaveImportedIt`. The tester's case passes.

**Cost.** Two more requests to a node each time that it shows an envelope, for one of which it encodes that as JSON. A node that gives no flag is still believed about a payload that is not on its head's chain.
