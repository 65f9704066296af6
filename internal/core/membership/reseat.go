package membership

import "github.com/tollgate-relay/tollgate/internal/core/membership/seats"

// callRoll keeps track of who is there, and of the seating that a quorum wants next.
func (l *Epochs) callRoll(ready bool) {
	t := l.latest()
	if t == nil || t.node == nil || t.ReplaceAfter == 0 {
		l.reseated = nil
		return
	}
	term := seats.Term{
		Fingerprint: t.Fingerprint, Listed: t.Listing().Members, Seated: t.Members, Seating: t.Seating,
		Level: t.Level, Offers: l.config.Offers.Newest, ReplaceAfter: t.ReplaceAfter, Repaired: t.repaired, Behind: t.behind || t.awaitsLeaver,
	}
	if call, to := l.roll.Tick(l.now.Mono, term, ready, ready && bool(l.writable)); call != nil {
		l.send(to, call)
	}
	if wanted := l.roll.Wanted(); wanted.Turn == 0 {
		l.reseated = nil
	} else if l.reseated == nil || l.reseated.Seating != wanted || !l.reseated.follows(t.File) {
		l.reseated, _ = t.Reseated(wanted) // a seating that does not fit the file is not taken up
	}
}
