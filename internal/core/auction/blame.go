package auction

// Blame says whose fault a refusal is.
type Blame uint8

const (
	// Circumstances refuse even a flawless request: the relay is busy, the
	// proposer has not registered, or the auction has moved on.
	Circumstances Blame = iota
	// EitherSide may be wrong when a request contradicts the relay's beacon
	// nodes or its copy of a registration.
	EitherSide
	// Sender is at fault for a request that every relay would refuse.
	Sender
)

// Blame says whose fault the refusal is. A code that is not listed blames nobody.
func (r *Refusal) Blame() Blame {
	switch r.Code {
	case Malformed, TooLarge, BadSignature, BadPayload, SimulationFailed, UploadTimedOut:
		return Sender
	case WrongAttributes, WrongFeeRecipient, WrongProposer:
		return EitherSide
	default:
		return Circumstances
	}
}
