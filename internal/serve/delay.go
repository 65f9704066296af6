package serve

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	delayParameter = "headerDelay"
	// replyMargin is left for the answer to reach the proposer. It is the same at
	// every relay, however near, so that relays asked together choose one moment.
	replyMargin = 200 * time.Millisecond
	// usualTimeout is mev-boost's, and gloasTimeout the builder specs', for a caller that does not state its own.
	usualTimeout, gloasTimeout = 950 * time.Millisecond, 500 * time.Millisecond
	maxTimeout                 = 3 * time.Second
	// provableAhead is how long before a moment it is worth seeking proof of its winner.
	provableAhead = 50 * time.Millisecond
)

// timing is what a request says of when it wants its answer. If it has a date, no relay's clock has a part in that.
type timing struct {
	// sent is its date, or zero. began is when its timeout started.
	sent, began time.Time
	timeout     time.Duration
	// wanted is the time that headerDelay names, and at the latest the slot's last call.
	wanted               time.Time
	hasTimeout, hasDelay bool
}

// timingOf is given no auth before Gloas.
func (a *API) timingOf(r *http.Request, slot auction.Slot, auth eth.RequestAuth) (timing, error) {
	network, now := a.backend.Network(), a.backend.Now()
	t := timing{sent: sentAt(r, network.SlotStart(slot))}
	if t.began = cmp.Or(t.sent, now); t.began.Sub(now) > maxTimeout {
		return t, t.tooFarAhead(now)
	}
	switch t.timeout, t.hasTimeout = milliseconds(r.Header.Get("X-Timeout-Ms")); {
	case t.hasTimeout:
	case network.InGloas(slot):
		t.timeout = gloasTimeout
	default:
		t.timeout = usualTimeout
	}
	delay, asked := milliseconds(r.URL.Query().Get(delayParameter))
	if !asked {
		delay, asked = delayIn(auth)
	}
	if lastCall := auction.DeadlinesOf(network.SlotDuration, network.AttestationsDue(slot), network.InGloas(slot)).Header; !asked || delay > lastCall {
		delay = lastCall
	}
	t.wanted, t.hasDelay = network.SlotStart(slot).Add(delay), asked
	return t, nil
}

// delayIn reads headerDelay from the auth's data, since Prysm drops the query of a builder's URL.
func delayIn(auth eth.RequestAuth) (delay time.Duration, asked bool) {
	if text, found := strings.CutPrefix(auth.Parameters(), delayParameter+"="); found {
		return milliseconds(text)
	}
	return 0, false
}

// awaitMoment returns the moment as of which to answer a request for a header, once it
// has come. That is when the request was sent, unless it asks for a delay. Zero means now.
func (a *API) awaitMoment(r *http.Request, t timing) (time.Time, error) {
	moment := earliest(t.wanted, t.began.Add(min(t.timeout, maxTimeout))).Add(-replyMargin)
	if !t.hasDelay || !moment.After(t.began) {
		if early := t.began.Sub(a.backend.Now()) - provableAhead; early > 0 {
			return t.sent, a.hold(r, t, early)
		}
		return t.sent, nil
	}
	return moment, a.hold(r, t, moment.Sub(a.backend.Now()))
}

// hold refuses at once if the caller would have given up by the end.
func (a *API) hold(r *http.Request, t timing, wait time.Duration) error {
	if t.hasTimeout && wait > t.timeout {
		return t.tooFarAhead(a.backend.Now())
	}
	return web.PayAfter(r, wait, web.RequestCost)
}

func (t timing) tooFarAhead(now time.Time) error {
	return auction.Refuse(auction.Unavailable, "Date-Milliseconds is %v ahead of this relay's time, so check your clock", t.began.Sub(now).Round(time.Millisecond))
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
