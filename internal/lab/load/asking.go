package load

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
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

// askAhead asks the first relay early, if the form is one that waits. The channel gives its answer, or nil.
func (p *proposal) askAhead(ctx context.Context, form traffic.Asking, at time.Time) <-chan *headerReply {
	answer, lead := make(chan *headerReply, 1), waitingOf(form).lead()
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

// gossiped returns the best bid that the proposer's own node has heard, or nil.
func (p *proposal) gossiped(parent *eth.Attributes) *headerReply {
	if plan, isScripted := p.chain.(scripted); isScripted {
		if bid, found := plan.BestGossiped(parent); found {
			return &headerReply{headerRequest: headerRequest{parent: parent}, header: bid}
		}
	}
	return nil
}
