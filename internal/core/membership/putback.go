package membership

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
)

// KeptFrom returns a slot from which the disk has lost no copy, or zero. The caller stores it with each Save, and removes it at a loss.
func (l *Epochs) KeptFrom() (from auction.Slot) {
	for _, t := range l.list {
		if t.node != nil && t.node.Self.Voter {
			from = max(from, t.node.KeptFrom())
		}
	}
	if from == recovery.NoFloor {
		return 0
	}
	return from
}

// MayBePutBack reports whether this voter trusts its folder, and its peers may yet show that to be an old one.
func (l *Epochs) MayBePutBack() bool {
	t := l.latest()
	return t != nil && t.node != nil && t.node.MayBePutBack()
}

// Recovered is an effect, once in a run: news that this voter has forgotten no promise to a later roster than its latest.
type Recovered struct{}

func (l *Epochs) noteRecovered() {
	if l.recovered {
		return
	}
	if t := l.latest(); t != nil && t.node != nil && t.node.HasRecovered() && l.Yielding() == nil {
		l.recovered, l.effects = true, append(l.effects, Recovered{})
	}
}

// LacksWitness reports whether this relay is a voter that has yet to earn back its vote. Until then it counts as one that has lost its disk.
func (l *Epochs) LacksWitness() bool {
	t := l.latest()
	return t != nil && t.node != nil && l.votesIn(t) && (t.node.SitsOut() || !t.Recovery.Witness)
}
