package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// answerLimit is longer than a relay lets a bid wait and upload.
const answerLimit = 6 * time.Second

// errStored is no refusal, but is answered as one, since only a firm bid gets 200.
var errStored = auction.Refuse(auction.Stored, "stored, and served until it is beaten or replaced")

var errNoAnswer = auction.Refuse(auction.Unavailable, "no relay answered the gateway in time")

// cannotWin are the refusals that stand even if another relay has the bid: it is beaten or invalid, or they warn of that.
// That one relay knows of a later bid is not enough, since a stored bid is served until its replacement lands.
var cannotWin = []auction.Code{auction.Outbid, auction.Malformed, auction.BadSignature, auction.BadPayload, auction.Unavailable}

// flight is one bid's way to its answer.
type flight struct {
	account  *account
	bid      builder.Bid
	offer    *offer
	outcomes chan outcome
	tried    []*stream
	// awaited are those tried that have neither answered nor been given up.
	awaited []*stream
	refusal *auction.Refusal
	// began is by the clock of the first stream tried.
	began time.Duration
	// standbys are among its first relays.
	standbys []*builder.Client
	// spare was tried because the others were late.
	spare *stream

	mu sync.Mutex
	// holding are those that have taken the payload, and have not said that they will not save it.
	holding []*stream
	// over is set once the builder is refused. No relay gets the payload after that.
	over bool
}

type outcome struct {
	from   *stream
	answer builder.Answer
	err    error
}

// forward offers a bid to the best relays, and to the next for each that fails. It returns
// nil as soon as one has saved it. A refusal waits for the other relays, which may yet save it.
func (a *account) forward(ctx context.Context, bid builder.Bid, o *offer) error {
	// Each link may be tried on two streams, and no outcome may block the stream that brings it.
	f := &flight{account: a, bid: bid, offer: o, outcomes: make(chan outcome, 2*len(a.links))}
	if bid.Sequence != 0 {
		a.arrivals.noteReplacing(o.trace.Key(), o.sequence)
	}
	err := f.fly(ctx)
	if err != nil && !errors.Is(err, errStored) {
		return f.end(err)
	}
	return err
}

func (f *flight) fly(ctx context.Context) error {
	a := f.account
	f.standbys = f.chooseStandbys()
	for range a.sendTo {
		f.tryNext()
	}
	checks, giveUp := time.NewTicker(checkEvery), time.After(answerLimit)
	defer checks.Stop()
	for len(f.awaited) > 0 || f.retry(ctx) {
		select {
		case o := <-f.outcomes:
			if unreadable, ok := errors.AsType[*auction.Refusal](o.err); ok {
				return unreadable
			} else if o.answer.Code == builder.Saved {
				return nil
			} else if o.answer.Code == builder.Stored {
				return errStored
			}
			f.refused(o)
		case <-checks.C:
			f.leaveSilent()
			if !f.offer.isReplaced() { // one that has been replaced is no use elsewhere
				f.hedge()
			}
		case <-giveUp:
			return errNoAnswer
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if f.refusal == nil {
		return f.whyUntried()
	}
	return f.refusal
}

// chooseStandbys goes by the sound streams that the bid is about to be sent on.
func (f *flight) chooseStandbys() (standbys []*builder.Client) {
	if f.account.sendTo == 1 {
		return nil
	}
	var clients []*builder.Client
	for _, s := range f.account.streams() {
		if len(clients) < f.account.sendTo && f.offer.suits(s) && s.trouble() == nil {
			clients = append(clients, s.Client)
		}
	}
	for i, standsBy := range builder.Standbys(clients...) {
		if standsBy {
			standbys = append(standbys, clients[i])
		}
	}
	return standbys
}

func (f *flight) whyUntried() error {
	if len(f.account.streams()) > 0 {
		return auction.Refuse(auction.Unavailable, "the builder's terms changed while the bid was on its way")
	}
	return f.account.whyDown()
}

// end returns the builder's refusal. Only unavailable warns that the bid may be saved, and may yet win.
func (f *flight) end(cause error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.over = true
	if refusal, ok := errors.AsType[*auction.Refusal](cause); len(f.holding) == 0 || ok && slices.Contains(cannotWin, refusal.Code) {
		return cause
	}
	return auction.Refuse(auction.Unavailable, "%s may have saved the bid, but then: %v", f.holding[0].link.name, cause)
}

// bidFor returns the bid as one relay is offered it.
func (f *flight) bidFor(s *stream) builder.Bid {
	bid := f.bid
	bid.Standby = slices.Contains(f.standbys, s.Client)
	bid.Pieces = func() ([]builder.Piece, error) {
		pieces, err := f.bid.Pieces()
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.over {
			return nil, errAnswered
		}
		if err == nil {
			f.holding = append(f.holding, s)
		}
		return pieces, err
	}
	return bid
}

// tryNext offers an undecided bid on the best stream that has not had it, and reports whether it did.
func (f *flight) tryNext() bool {
	open := slices.DeleteFunc(f.account.streams(), func(s *stream) bool {
		return slices.Contains(f.tried, s) || !f.offer.suits(s) || len(f.awaited) > 0 && errors.Is(s.trouble(), errSilent)
	})
	if f.isDecided() || len(open) == 0 || len(f.tried) == cap(f.outcomes) {
		return false
	}
	s := open[0]
	if len(f.tried) == 0 {
		f.began = s.clock()
	}
	f.tried, f.awaited = append(f.tried, s), append(f.awaited, s)
	s.link.counters.offers.Inc()
	s.offer(f.bidFor(s), func(answer builder.Answer, err error) { f.outcomes <- outcome{s, answer, err} })
	return true
}

// retry waits for a stream to reopen, if the bid has only lost the ones that it was on.
func (f *flight) retry(ctx context.Context) bool {
	if f.isDecided() {
		return false
	}
	_, err := f.account.await(ctx)
	return err == nil && f.tryNext()
}

// isDecided reports whether a relay has refused the bid for a reason that others would share.
func (f *flight) isDecided() bool { return f.refusal != nil && !isPassing(f.refusal) }

func refusalOf(answer builder.Answer, err error) *auction.Refusal {
	if err != nil {
		return auction.Refuse(auction.Unavailable, "the relay gave no answer: %v", err)
	}
	return &auction.Refusal{Code: answer.Code, Detail: answer.Detail}
}

func (f *flight) refused(o outcome) {
	refusal := refusalOf(o.answer, o.err)
	if refusal.Code != auction.Unavailable {
		f.mu.Lock()
		f.holding = slices.DeleteFunc(f.holding, func(s *stream) bool { return s == o.from })
		f.mu.Unlock()
	}
	if f.refusal == nil || weight(refusal) > weight(f.refusal) {
		f.refusal = refusal
	}
	if !isPassing(refusal) {
		f.stopAwaiting(o.from)
		if _, beaten := refusal.BeatenOn(); (beaten || refusal.Code == auction.Outbid) && !f.isHeldBy(f.spare) { // the late relay had its peers after all
			f.stopAwaiting(f.spare)
		}
		return
	}
	if slices.Contains(f.awaited, o.from) {
		f.leave(o.from)
		f.tryNext()
	}
}

func (f *flight) isHeldBy(s *stream) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Contains(f.holding, s)
}

// hedge tries one more relay if the bid's own have stalled, or it is overdue. It does so once, since the whole network may be slow.
func (f *flight) hedge() {
	keepsUp := func(s *stream) bool { return !errors.Is(s.trouble(), errStalled) }
	if f.spare == nil && (!slices.ContainsFunc(f.awaited, keepsUp) || f.tried[0].clock()-f.began > overdue) && f.tryNext() {
		f.spare = f.tried[len(f.tried)-1]
	}
}

// leaveSilent gives up on silent relays, unless one is the bid's last hope.
func (f *flight) leaveSilent() {
	for _, s := range slices.Clone(f.awaited) {
		if s.check() && (f.tryNext() || f.isDecided() || len(f.awaited) > 1) {
			f.leave(s)
		}
	}
}

// leave gives up on a relay that has failed.
func (f *flight) leave(s *stream) {
	s.link.counters.failures.Inc()
	f.stopAwaiting(s)
}

func (f *flight) stopAwaiting(s *stream) {
	f.awaited = slices.DeleteFunc(f.awaited, func(other *stream) bool { return other == s })
}

// isPassing reports whether another relay might take what this one did not.
func isPassing(r *auction.Refusal) bool {
	return r.Code == auction.Unavailable || r.Code == auction.Overloaded || r.Code == auction.UploadTimedOut
}

// weight orders refusals by how much they say. Unavailable, unlike the other passing ones, warns that the bid may be saved.
func weight(r *auction.Refusal) int {
	switch {
	case !isPassing(r):
		return 2
	case r.Code == auction.Unavailable:
		return 1
	}
	return 0
}
