package load

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

// waiting is the timeout that a request which waits states, and how long before its end relays promise to choose the winner.
type waiting struct{ timeout, margin time.Duration }

// waitingOf has the builder specs' timeout, and Lighthouse's for a stream. It is zero for a form that does not wait.
func waitingOf(form traffic.Asking) waiting {
	switch {
	case form.Streams():
		return waiting{time.Second, 100 * time.Millisecond}
	case form == traffic.AskDelayed:
		return waiting{500 * time.Millisecond, 200 * time.Millisecond}
	}
	return waiting{}
}

// lead is how long before its moment the request leaves.
func (w waiting) lead() time.Duration { return w.timeout - w.margin }

// usable returns a form, or the plain one before Gloas, or where waiting for a moment would outlast the slot's last call.
func usable(form traffic.Asking, network *eth.Network, slot auction.Slot, moment time.Time) traffic.Asking {
	lastCall := network.SlotStart(slot).Add(network.AttestationsDue(slot) * 3 / 4)
	if !network.InGloas(slot) || moment.Add(waitingOf(form).margin).After(lastCall) {
		return traffic.AskPlain
	}
	return form
}

// askAhead sends the first relay what the proposer's form sends before its moment. The channel gives the answer to a request that waits, or nil.
func (p *proposal) askAhead(ctx context.Context, form traffic.Asking, at time.Time) <-chan *headerReply {
	answer, lead := make(chan *headerReply, 1), waitingOf(form).lead()
	if form.Delegates() {
		p.calls.Go(func() { p.delegatePreferences(ctx, at.Add(-warmAhead)) })
	}
	p.calls.Go(func() {
		defer close(answer)
		if lead == 0 || !wait.Until(ctx, at.Add(-lead)) {
			return
		}
		if parent := p.chain.proposerOn(p.slot, at.Add(-lead)); parent != nil {
			answer <- p.ask(ctx, p.relays[0], parent, form, at)
		}
	})
	return answer
}

func (p *proposal) ask(ctx context.Context, relay int, parent *eth.Attributes, form traffic.Asking, due time.Time) *headerReply {
	h := p.client.getHeader(ctx, headerRequest{relay: p.config.Relays[relay], parent: parent, due: due, dated: true, json: p.json, form: form, kind: history.Proposer})
	h.checkAndRecord(p.chain, p.config.Recorder)
	return h
}

// delegatePreferences sends the cap that relays assume anyway. Only a refusal of its auth is recorded, as a bad answer.
func (p *proposal) delegatePreferences(ctx context.Context, at time.Time) {
	if !wait.Until(ctx, at) {
		return
	}
	parent, paymentCap := p.chain.proposerOn(p.slot, at), eth.NoCap
	if parent == nil {
		return
	} else if p.chain.staked() {
		paymentCap = 0
	}
	body := ethtest.Encode(&builderapi.BuilderPreferencesRequest{
		Preferences: &builderapi.BuilderPreferences{MaxExecutionPayment: uint64(paymentCap)},
		Auth:        ethtest.DelegatedAuth(p.chain.Network(), p.slot, int(parent.ProposerIndex), ethtest.Host),
	}, true)
	record := history.Ask{Key: keyRecord(parent.Key()), Kind: history.Proposer}
	exchange(ctx, p.client.http, request{
		relay: p.config.Relays[p.relays[0]], path: "/eth/v1/builder/builder_preferences/" + parent.Proposer.String(), timeout: registerTimeout,
		header: http.Header{"Content-Type": {mediaSSZ}, versionHeader: {eth.Gloas.String()}}, body: bytes.NewReader(body), // as Commit-Boost does in any fork
	}, &record.Call, http.StatusAccepted)
	switch auction.Code(record.Outcome) {
	case "unauthorized", "wrong_request_auth", auction.UnknownFork, auction.Malformed:
		reject(&record.Call, fmt.Errorf("a delegate's preferences were refused: %s", record.Detail))
		p.config.Recorder.Record(&record)
	default:
	}
}

// gossiped returns the best bid that the proposer's own node has heard, or nil.
func (p *proposal) gossiped(parent *eth.Attributes) *headerReply {
	if plan, isScripted := p.chain.(scripted); isScripted {
		if bid, found := plan.BestGossiped(parent); found {
			return &headerReply{headerRequest: headerRequest{parent: parent}, header: bid}
		}
	}
	return nil
}
