package membership

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
)

// Past returns an epoch's former rosters as repair sees them.
func (e Epoch) Past() repair.Past {
	past := repair.Past{Untraced: e.Untraced}
	for _, former := range e.Former {
		past.Former = append(past.Former, repair.Former{Roster: former.Members, Until: former.Until})
	}
	return past
}

// pastOf returns what the chain has before a roster whose predecessor is not in hand. One that the chain has left behind keeps what it had.
func (l *Epochs) pastOf(t *epoch) (former []Link, untraced bool) {
	if at := l.chain.index(t.Fingerprint); at >= 0 && t.decided() && l.find(t.after) == nil {
		return l.chain.sourcesBefore(at), l.chain.partial
	}
	return t.Former, t.Untraced
}

// followChain brings the past of the oldest roster in hand up to date.
func (l *Epochs) followChain() {
	t, latest := l.list[0], l.latest()
	host.Assert(latest == nil || latest.Fingerprint == l.chain.head().Fingerprint, "the head of the chain is in hand")
	if former, untraced := l.pastOf(t); !slices.Equal(former, t.Former) || untraced != t.Untraced {
		t.Former, t.Untraced, l.changed = former, untraced, true
	}
}

// drained cuts the chain off before the oldest roster in hand, since no bid depends on an earlier one.
func (l *Epochs) drained() {
	if at := l.chain.index(l.list[0].Fingerprint); at > 0 {
		l.chain.links, l.unsaved = l.chain.links[at:], true
	}
}

// wasListed reports whether this relay is in any of the chain's first links.
func (l *Epochs) wasListed(links int) bool {
	return slices.ContainsFunc(l.chain.links[:links], func(link Link) bool { return link.lists(l.config.Node.Self, l.config.Key) })
}

// isNewcomer reports whether this relay joins with the next roster, and began before that took over. Its empty disk has then lost nothing.
func (l *Epochs) isNewcomer() bool {
	if len(l.list) < 2 {
		return false
	}
	before, next := l.list[len(l.list)-2], l.list[len(l.list)-1]
	return !l.wasListed(l.chain.index(before.Fingerprint)+1) && next.follows(before.File) && next.node != nil && next.node.Predates() &&
		!slices.ContainsFunc(l.list, func(t *epoch) bool { return t != next && t.node != nil })
}

// mayLack reports whether a bid of a slot may be on the disk of a relay that does not vote in a roster, and on no voter's.
func (l *Epochs) mayLack(t *epoch, slot auction.Slot) bool {
	if slot < t.From && (t != l.list[0] || t.Untraced) {
		return true // the roster before has yet to be retired, or to be heard of
	}
	if t.node.Self.Voter && !t.node.HasRecovered() {
		return true // it may have forgotten a later roster
	}
	return slices.ContainsFunc(t.Former, func(former Link) bool { return slot < former.Until })
}
