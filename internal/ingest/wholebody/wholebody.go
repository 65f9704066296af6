// Package wholebody reads bids from the standard endpoint, and words the answers
// as builders expect. Relays and gateways share it, so both refuse alike.
package wholebody

import (
	"cmp"
	"context"
	"io"
	"net/http"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/silence"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// Path is the standard endpoint.
const Path = "/relay/v1/builder/blocks"

const (
	// MaxJSONBytes has room for a payload in hex, with names and white space on top.
	MaxJSONBytes = 2*payload.MaxBytes + 2<<20
	// keyBytes is room for a dehydrated submission's keys and offsets, when all its items are new.
	keyBytes = 2 << 20
	// jsonPrefixBytes covers a JSON submission's message, even when indented.
	jsonPrefixBytes = 2 << 10
)

// MaxSSZBytes bounds a body in SSZ.
func MaxSSZBytes(dehydrated bool) int {
	if dehydrated {
		return payload.MaxBytes + keyBytes
	}
	return payload.MaxBytes
}

// rbuilder always asks for cancellations, and of the headers that it sends only this kind can be set.
const (
	consentHeader = "X-Api-Token"
	consentValue  = "firm-bids"
)

// ErrNoCancellations refuses a builder that has not consented to firm bids.
var ErrNoCancellations = auction.Refuse(auction.NoCancellations,
	"cancellations are disabled: only a listed builder can replace a bid, through `tollgate gateway` or the stream. For a bid that stands until it is beaten, leave out ?cancellations=1, "+
		"or send the header %[1]s: %[2]s (in rbuilder, api_token_header = %[2]q), or ask the co-op to set firm_bids in your roster entry",
	consentHeader, consentValue)

var recentBlobs submission.RecentBlobs

// Bid is a submission of which only the trace has been read. Most are beaten, and go no further.
type Bid struct {
	// Trace has no signature if that lies behind the payload, as it usually does in JSON.
	Trace eth.SignedTrace
	// Trustless is set for a trustless-full bid.
	Trustless bool
	// Pessimistic is set if it must not stand on its builder's collateral.
	Pessimistic bool

	request *http.Request
	body    *web.Body
	fork    eth.Fork
	// wrongType waits for Check, so that its refusal has a trace.
	wrongType error
	text      []byte // JSON that was read to its end in search of the trace
	// anotherWaits is set by Waiting.
	anotherWaits func() bool
}

// Open reads as little of a body as it can. If the trace is not at its start, the search takes a turn on mux.
func Open(r *http.Request, body *web.Body, mux *web.Mux) (*Bid, error) {
	trustless, wrongType := IsTrustless(r.Header.Get(BidTypeHeader))
	if err := body.Open(MaxSSZBytes(IsDehydrated(r)), MaxJSONBytes); err != nil {
		return nil, err
	}
	b := &Bid{Trustless: trustless, Pessimistic: isPessimistic(r), request: r, body: body, wrongType: wrongType}
	return b, b.readTrace(mux)
}

func (b *Bid) readTrace(mux *web.Mux) error {
	if b.body.IsSSZ {
		prefix, err := b.body.Peek(eth.PrefixSize)
		if err == nil && IsDehydrated(b.request) {
			b.Trace, err = eth.BareTrace(prefix) // the rest depends on the fork
			return err
		}
		if size := submission.PrefixSizeOf(prefix); err == nil && size > eth.PrefixSize {
			prefix, err = b.body.Peek(size)
		}
		if err == nil {
			b.Trace, err = eth.TraceFromPrefix(prefix)
		}
		return err
	}
	prefix, err := b.body.Peek(jsonPrefixBytes)
	if err != nil {
		return err
	}
	if b.Trace, err = eth.MessageFromJSON(prefix); err == nil {
		return nil
	}
	// JSON promises no order, so the message may be anywhere.
	return mux.Decode(b.body, func(text []byte) (err error) {
		b.text = text
		b.Trace, err = eth.TraceFromJSON(text)
		return err
	})
}

// Check refuses a request that does not suit its slot's fork.
func (b *Bid) Check(network *eth.Network) (err error) {
	if b.fork, err = network.ForkAt(b.Trace.Slot); err != nil {
		return err
	}
	return cmp.Or(b.wrongType, web.CheckVersion(b.request, b.fork))
}

// Fork is known once Check has passed.
func (b *Bid) Fork() eth.Fork { return b.fork }

// Read cuts the rest of the body into pieces as it arrives. Call it once, after Check.
// uploaded, unless nil, grows by each byte, and arrived, unless nil, is given pieces early.
// sight, unless nil, needs no Size. It serves only for plain SSZ, whose size the request gives.
func (b *Bid) Read(ctx context.Context, uploaded *web.Claim, sight *submission.Foresight, arrived func(payload.Piece)) (pieces payload.Payload, err error) {
	if sight != nil && b.request.Header.Get("Content-Encoding") == "" {
		sight.Size = int(b.request.ContentLength)
	}
	cut := func(from io.Reader) (err error) {
		if uploaded != nil {
			from = uploaded.Meter(from)
		}
		if b.body.IsSSZ {
			pieces, err = submission.ReadSSZ(b.fork, from, &recentBlobs, sight, arrived)
		} else {
			pieces, err = eth.ReadJSON(b.fork, from, &recentBlobs, arrived)
		}
		return err
	}
	err = b.stream(ctx, cut)
	return pieces, err
}

// ReadAll is Read for a body that must be decoded in another way.
func (b *Bid) ReadAll(ctx context.Context) (body []byte, err error) {
	err = b.stream(ctx, func(from io.Reader) (err error) {
		body, err = io.ReadAll(from)
		return err
	})
	return body, err
}

// Cut is Read for an SSZ body that did not come by HTTP. The pieces point into it.
func Cut(fork eth.Fork, body []byte) (payload.Payload, error) {
	return recentBlobs.SplitSSZ(fork, body)
}

func (b *Bid) stream(ctx context.Context, read func(io.Reader) error) error {
	if text := b.text; text != nil {
		b.text = nil
		return b.body.Replay(ctx, text, read)
	}
	if b.anotherWaits != nil {
		var cancel context.CancelFunc
		ctx, cancel = silence.Watch(ctx, b.body.Progress, b.anotherWaits)
		defer cancel()
	}
	return b.body.Stream(ctx, read)
}
