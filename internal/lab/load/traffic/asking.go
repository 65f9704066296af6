package traffic

import (
	"errors"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Asking is a way in which a proposer comes by its bid, from Gloas on.
type Asking string

// The ways of asking.
const (
	AskPlain           Asking = "plain"
	AskDelegated       Asking = "delegated"
	AskDelayed         Asking = "delayed"
	AskStream          Asking = "stream"
	AskDelegatedStream Asking = "delegated+stream"
	// AskGossip lists no builder. It asks a relay only if it has heard no bid.
	AskGossip Asking = "gossip"
)

// Delegates reports whether a sidecar's key signs the request.
func (a Asking) Delegates() bool { return strings.HasPrefix(string(a), string(AskDelegated)) }

// Streams reports whether the bids come on a websocket.
func (a Asking) Streams() bool { return strings.HasSuffix(string(a), string(AskStream)) }

// AskingIn returns the way of a slot's proposer.
func (p *Proposer) AskingIn(slot auction.Slot) Asking {
	if len(p.Forms) == 0 {
		return AskPlain
	}
	return p.Forms[uint64(slot)%uint64(len(p.Forms))]
}

func (p *Proposer) validateForms() (err error) {
	for _, form := range p.Forms {
		err = errors.Join(err, oneOf("proposer.forms", form, AskPlain, AskDelegated, AskDelayed, AskStream, AskDelegatedStream, AskGossip))
	}
	return err
}
