package auction

// Verdict is what beacon nodes made of a published block. Of several, the highest counts.
type Verdict uint8

const (
	// Unreachable means that no beacon node gave an answer.
	Unreachable Verdict = iota
	// Rejected means that the block was refused. The node may only be lagging.
	Rejected
	// Unproven means that a node knows the block, but has not shown that it is valid and public.
	Unproven
	// InvalidPayload means that the execution engine refused the payload, which no proposer can cause.
	InvalidPayload
	// Broadcast means that the block passed validation and is public.
	Broadcast
	// NoPayload means that no node was asked, as the payload had left the relay's memory.
	NoPayload
	// Held means that a node has imported the block. In Gloas that says nothing of its envelope.
	Held
	// Dropped means that a node has validated and broadcast the block, and then failed to import it. That
	// leaves the payload, which Teku checks last and never names.
	Dropped
)
