package status

import (
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

const (
	// A link is slow if its round trip is longer than usual by slowBy and by a third, or is longer than any relay can stay fresh over.
	slowBy, longestRoundTrip Millis = 50, 400
	// usualFor is how long a link must stay slower for that to become its usual pace.
	usualFor = day
)

// Slowness is how a link to a region is slow.
type Slowness struct {
	RoundTrip Millis `json:"round_trip_ms"`
	// Usual is zero if the relay has never seen the link quick.
	Usual Millis `json:"usual_ms,omitempty"`
	// Way is "out", "back" or "both", and empty if that cannot be told.
	Way string `json:"way,omitempty"`
	// Detail says all of this in a sentence.
	Detail string `json:"detail"`
}

// Paces finds slow links from repeated probes. The zero value has seen none.
type Paces struct {
	usual map[string]usualLink
	// suspect has the regions whose last probe was slow.
	suspect map[string]bool
}

type usualLink struct {
	Link
	seen time.Time
}

// Update takes in a probe of one relay in each other region. It returns the regions that have been slow twice in a row.
func (p *Paces) Update(now time.Time, here string, relays []config.Member, links []Link) map[string]*Slowness {
	last, slow := *p, map[string]*Slowness{}
	*p = Paces{map[string]usualLink{}, map[string]bool{}}
	for _, m := range relays {
		usual := last.usual[m.Name]
		if i := slices.IndexFunc(links, func(l Link) bool { return l.Relay == m.Name && l.Answered }); i >= 0 {
			usual.learn(links[i], now)
			s := links[i].slowness(usual.Link, here, m.Region)
			if p.suspect[m.Region] = s != nil; s != nil && last.suspect[m.Region] {
				slow[m.Region] = s
			}
		}
		p.usual[m.Name] = usual
	}
	return slow
}

func (u *usualLink) learn(l Link, now time.Time) {
	if now.Sub(u.seen) > usualFor {
		u.RoundTrip = l.RoundTrip
	}
	if l.RoundTrip < u.RoundTrip+slowBy/5 { // so that drift between the clocks is followed
		u.RoundTrip, u.Ahead, u.seen = min(u.RoundTrip, l.RoundTrip), l.Ahead, now
	}
}

// slowness finds the direction by the peer's clock, which a delay on the way out alone makes seem ahead by half as much.
func (l Link) slowness(usual Link, here, there string) *Slowness {
	s, extra := &Slowness{RoundTrip: l.RoundTrip}, l.RoundTrip-usual.RoundTrip
	if extra <= max(slowBy, usual.RoundTrip/3) {
		if l.RoundTrip <= longestRoundTrip {
			return nil
		}
		s.Detail = fmt.Sprintf("a round trip between %s and %s takes %s, and it is not known which way is slow", here, there, l.RoundTrip)
		return s
	}
	var way string
	switch out := 0.5 + (l.Ahead-usual.Ahead)/extra; {
	case out < -0.25 || out > 1.25: // a clock has been set
		way = fmt.Sprintf("between %s and %s, in one direction or both,", here, there)
	case out > 0.75:
		s.Way, way = "out", fmt.Sprintf("from %s to %s", here, there)
	case out < 0.25:
		s.Way, way = "back", fmt.Sprintf("from %s to %s", there, here)
	default:
		s.Way, way = "both", fmt.Sprintf("both ways between %s and %s", min(here, there), max(here, there))
	}
	s.Usual, s.Detail = usual.RoundTrip, fmt.Sprintf("packets %s are slow, so a round trip takes %s in place of %s", way, l.RoundTrip, usual.RoundTrip)
	return s
}
