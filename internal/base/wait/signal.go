package wait

// Signal wakes the one goroutine that receives from it.
type Signal chan struct{}

// NewSignal returns a signal that has not been raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks. Calls that the receiver has not yet seen merge into one.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
