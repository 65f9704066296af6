package serve

import (
	"context"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// unblindTimeout is a backstop for a block whose client has hung up.
const unblindTimeout = 12 * time.Second

// payloadRoundTrips is about how many round trips a payload takes on a connection
// that has carried nothing large: two to connect and ask, seven to open the
// window, and three for losses.
const payloadRoundTrips = 12

// revealBlock serves v1 blinded blocks, which return the payload.
func (a *API) revealBlock(w http.ResponseWriter, r *http.Request) error {
	wantsSSZ, err := web.AcceptsSSZ(r)
	if err != nil {
		return err
	}
	block, pieces, ok := a.unblind(w, r, eth.ParseBlindedBlock, true)
	if !ok {
		return nil
	}
	form := replyForm{root: block.Root, isSSZ: wantsSSZ, gzipped: !wantsSSZ && web.AcceptsGzip(r)}
	reply, err := a.replies.get(form, block.Fork, pieces)
	if err != nil {
		return err
	}
	if form.gzipped {
		w.Header().Set("Content-Encoding", "gzip")
	}
	web.WriteVersioned(w, block.Fork, wantsSSZ, reply)
	return nil
}

// blockParser reads one flow's signed blocks, and refuses a slot of the other.
type blockParser func(network *eth.Network, body []byte, isSSZ bool) (*eth.SignedBlock, error)

// publishBlock serves v2 blinded blocks and Gloas's beacon blocks, which leave publishing to the relay.
func (a *API) publishBlock(parse blockParser) web.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if _, _, ok := a.unblind(w, r, parse, false); ok {
			w.WriteHeader(http.StatusAccepted)
		}
		return nil
	}
}

// unblind has the request's block published, or answers with the reason why not.
func (a *API) unblind(w http.ResponseWriter, r *http.Request, parse blockParser, reveal bool) (block *eth.SignedBlock, pieces payload.Payload, ok bool) {
	body := web.NewBody(w, r, a.memory)
	defer body.Release()
	block, err := a.readBlock(r, body, parse)
	if err == nil {
		pieces, err = a.deliver(r, body, block, reveal)
	}
	if err != nil {
		a.mux.Refuse(body, forSignedBlock(a.mux.ReplyTo(err)))
	}
	return block, pieces, err == nil
}

func (a *API) readBlock(r *http.Request, body *web.Body, parse blockParser) (block *eth.SignedBlock, err error) {
	if err := body.Open(maxBlindedBlockBytes, maxBlindedBlockBytes); err != nil {
		return nil, err
	}
	err = a.mux.Decode(body, func(data []byte) (err error) {
		block, err = parse(a.backend.Network(), data, body.IsSSZ)
		return err
	})
	if err == nil && block.Fork >= eth.Gloas {
		err = web.CheckKnownVersion(r)
	}
	if err != nil {
		return nil, err
	}
	return block, web.CheckVersion(r, block.Fork)
}

// deliver hands a block to the backend. Once its signature has passed, nothing can evict it.
func (a *API) deliver(r *http.Request, body *web.Body, block *eth.SignedBlock, reveal bool) (payload.Payload, error) {
	// mev-boost hangs up on every other relay once one has answered, and that
	// must not stop the block from being published.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), unblindTimeout)
	defer cancel()
	unreserve := func() {}
	defer func() { unreserve() }()
	throttle := func(_ context.Context, check func() error) error {
		client := body.Client
		if !a.signs.seals.Contains(block.Seal) && client.Standing > web.Unlikely {
			client.Standing-- // no relay could have served it, unless this one has missed news
		}
		err := a.mux.Check(body.Context(), client, check)
		if err == nil {
			body.Release()
			unreserve = web.Reserve(r)
		}
		return err
	}
	// A wait behind a flood of connections comes out of the head start, twice, since the way out will be as slow.
	return a.backend.Unblind(ctx, block, reveal, 2*web.Waited(r)+payloadRoundTrips*web.RoundTrip(r), throttle)
}

// forSignedBlock turns each passing fault into the one status on which every
// proposer client tries again. A proposer that gives up here loses its slot.
func forSignedBlock(e web.ErrorReply) web.ErrorReply {
	if e.Reason == auction.Overloaded || e.Reason == auction.UploadTimedOut {
		e.Status = http.StatusServiceUnavailable
	}
	return e
}
