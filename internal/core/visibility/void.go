package visibility

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// An issuer that was taken for dead may have stamped after all. Some relays have then proved a moment without its
// bid, and others are about to with it. Such moments are void: they are gossiped, and nobody answers for them again.

// MaxAhead is how far ahead a date may be asked for.
const MaxAhead = 50 * time.Millisecond

// Stepping is called before a step is merged. If that changes a winner which may have been named, it voids the
// moments from the step until no relay can prove any more with the marks that were given without it.
func (t *Table) Stepping(bid *auction.Bid, visibleAt time.Duration) {
	from := max(message.MilliOf(visibleAt), t.now()-memory)
	to := t.settledFrom(&attempt{Attempt: message.Attempt{Bid: &message.Contender{Key: bid.Key, ID: bid.ID, Rank: bid.Rank}}})
	named := min(to, t.after(MaxAhead)+1)
	if slices.ContainsFunc(t.proved, func(s message.Span) bool { return max(s.From, from) < min(s.To, named) }) {
		t.avoid(message.Span{From: from, To: to})
	}
}

func (t *Table) avoid(spans ...message.Span) {
	for _, span := range spans {
		t.void = t.void.with(message.Span{From: span.From, To: min(span.To, t.now()+maxLead)})
	}
	t.adopt(nil)
}

// Limit cuts a relay's progress short at a step that it lacks.
func Limit(p *message.Progress, lackedAt time.Duration) {
	until := message.MilliOf(lackedAt)
	p.Proved = Moments(p.Proved).without(message.Span{From: until, To: forever})
	for i := range p.Marks {
		p.Marks[i] = min(p.Marks[i], until)
	}
}
