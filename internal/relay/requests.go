package relay

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

// Each step of a request has a limit of its own, but those add up, and a node that is dropped answers nothing.
// answerLimit bounds the whole. It outlasts a slot, in which a slow bid may still win.
const answerLimit, expiryBeat = 14 * time.Second, 500 * time.Millisecond

var overdue = auction.Refuse(auction.Unavailable, "the relay did not finish the request in %v", answerLimit)

// listener hears from the node about one request: at most one Validate, then one
// Answer. It runs under the lock, so it must not block.
type listener func(host.Effect)

type request struct {
	hear listener
	// due is by the node's monotonic clock.
	due time.Duration
}

// newRequest starts a client's request, which came at a monotonic time. Call it under the lock.
func (d *driver) newRequest(came time.Duration, hear listener) host.RequestID {
	d.lastRequest++
	d.requests[d.lastRequest] = request{hear, came + answerLimit}
	return d.lastRequest
}

// answer ignores a request that has had its answer, since several parts of a node can each answer a bid.
func (d *driver) answer(a host.Answer) {
	if r, open := d.requests[a.Request]; open {
		delete(d.requests, a.Request)
		r.hear(a)
	}
}

// validate passes a Validate on. The node must hear how it went, or its sender could upload nothing more.
func (d *driver) validate(job admission.Validate) {
	if r, open := d.requests[job.Request]; open {
		r.hear(job)
	} else {
		go d.step(node.Validated{Request: job.Request, Refusal: overdue})
	}
}

// expire answers the requests that are overdue. Call it under the lock.
func (d *driver) expire(now time.Duration) {
	if now < d.nextExpiry {
		return
	}
	d.nextExpiry = now + expiryBeat
	for id, r := range d.requests {
		if now >= r.due {
			d.answer(host.Answer{Request: id, Refusal: overdue})
		}
	}
}
