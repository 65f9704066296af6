package serve

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	// replyMargin is left for the answer to reach the proposer. It is the same at
	// every relay, however near, so that relays asked together choose one moment.
	replyMargin = 200 * time.Millisecond
	// usualTimeout is mev-boost's, for a caller that does not state its own.
	usualTimeout = 950 * time.Millisecond
	maxTimeout   = 3 * time.Second
)

// awaitMoment returns the moment as of which to answer a request for a header, once it
// has come. That is when the request was sent, unless it asks for a delay. Zero means now.
func (a *API) awaitMoment(r *http.Request, slot auction.Slot) (time.Time, error) {
	sent := sentAt(r)
	if r.URL.RawQuery == "" {
		return sent, nil
	}
	delay, asked := milliseconds(r.URL.Query().Get("headerDelay"))
	if !asked {
		return sent, nil
	}
	timeout, stated := milliseconds(r.Header.Get("X-Timeout-Ms"))
	if !stated {
		timeout = usualTimeout
	}
	network, now := a.backend.Network(), a.backend.Now()
	// A caller whose clock is well ahead has no more time for that. A date that binds is kept, so that relays choose one moment.
	began := cmp.Or(sent, now)
	if began.Sub(now) > headers.MaxAhead {
		began = now
	}
	lastCall := auction.DeadlinesOf(network.SlotDuration, network.AttestationsDue(slot), network.InGloas(slot)).Header
	wanted := network.SlotStart(slot).Add(min(delay, lastCall))
	moment := earliest(wanted, began.Add(min(timeout, maxTimeout))).Add(-replyMargin)
	if !moment.After(began) {
		return sent, nil
	}
	return moment, web.PayAfter(r, moment.Sub(now), web.RequestCost)
}

// milliseconds reads a hint, so a proposer that garbles it is served as one that left it out.
func milliseconds(text string) (time.Duration, bool) {
	count, err := strconv.ParseUint(text, 10, 32)
	return time.Duration(count) * time.Millisecond, err == nil
}

func earliest(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
