package auction

// Verdict is what beacon nodes made of a payload, or of a Gloas block alone. Of several, the highest counts.
type Verdict uint8

const (
	// Unreachable means that no beacon node could say.
	Unreachable Verdict = iota
	// NoPayload means that no node was asked, as the payload had left the relay's memory.
	NoPayload
	// Rejected means that a node refused it for some fault that is not the builder's. The node may only be lagging.
	Rejected
	// InvalidPayload means that the execution engine refused the payload, which no proposer can cause.
	InvalidPayload
	// Dropped means that a node took it, named no fault, and has not imported it.
	Dropped
	// Unproven means that a node has it in hand, and has not shown that it is valid and public.
	Unproven
	// Held means that a node has imported it, and may not have passed it on.
	Held
	// Relayed means that it passed consensus's checks and is public. It may yet fail execution.
	Relayed
	// Broadcast means that it is public, and that a node has executed and imported it.
	Broadcast
)

// IsPublic reports whether a node has passed the payload on to the chain's network.
func (v Verdict) IsPublic() bool { return v == Relayed || v == Broadcast }

// IsImported reports whether a node has executed the payload and kept it.
func (v Verdict) IsImported() bool { return v == Held || v == Broadcast }
