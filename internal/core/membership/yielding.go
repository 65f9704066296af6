package membership

// Yielding returns the latest roster if this relay knows that a voter has accepted its successor, which may then have taken over unseen.
func (l *Epochs) Yielding() *File {
	if t := l.latest(); t != nil && (t.Paxos.Accepted.To != 0 || t.Paxos.Chosen.To != 0) {
		return t.File
	}
	return nil
}
