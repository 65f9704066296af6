package serve

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	delayParameter, marginParameter = "headerDelay", "headerMargin"
	// replyMargin is left for the answer to reach the proposer, unless it names a margin. It is the
	// same at every relay, however near, so that relays asked together choose one moment.
	replyMargin, leastMargin = 200 * time.Millisecond, 25 * time.Millisecond
	// connectTime is allowed to a client that dates its request and then connects. TCP and TLS 1.2 take three round trips.
	connectTime = 500 * time.Millisecond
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
	wanted time.Time
	// margin is the one that it names, or zero.
	margin               time.Duration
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
	query := r.URL.Query()
	signed, _ := timesIn(auth)
	named := func(parameter string) (time.Duration, bool) {
		return milliseconds(cmp.Or(query.Get(parameter), signed.Get(parameter)))
	}
	if margin, asked := named(marginParameter); asked {
		t.margin = max(margin, leastMargin)
	}
	delay, asked := named(delayParameter)
	if lastCall := auction.DeadlinesOf(network.LengthOf(slot), network.AttestationsDue(slot), network.InGloas(slot)).Header; !asked || delay > lastCall {
		delay = lastCall
	}
	t.wanted, t.hasDelay = network.SlotStart(slot).Add(delay), asked
	return t, nil
}

// timesIn reads the parameters in the auth's data, since Prysm drops the query of a builder's URL. It reports whether it knows them all.
func timesIn(auth eth.RequestAuth) (_ url.Values, known bool) {
	parameters, err := url.ParseQuery(auth.Parameters())
	for name, values := range parameters {
		if _, isTime := milliseconds(values[0]); !isTime || len(values) > 1 || name != delayParameter && name != marginParameter {
			return nil, false
		}
	}
	return parameters, err == nil
}

// connectsLate reports whether a client opens a connection for each request after it has dated it.
// Its date may then be too old to serve, and only its name tells every relay so alike.
func connectsLate(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "Nimbus/") }

// awaitMoment returns the moment as of which to answer a request for a header, once it
// has come. That is when the request was sent, unless it asks for a delay or connects late. Zero means now.
func (a *API) awaitMoment(r *http.Request, t timing) (time.Time, error) {
	moment := earliest(t.wanted, t.began.Add(min(t.timeout, maxTimeout))).Add(-cmp.Or(t.margin, replyMargin))
	switch {
	case t.hasDelay:
	case connectsLate(r) && !t.sent.IsZero():
		moment = earliest(moment, t.sent.Add(min(connectTime, t.timeout/3)))
	default:
		moment = t.began
	}
	if !moment.After(t.began) {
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
