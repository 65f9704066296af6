package delivery

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/blame"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/claims"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/offers"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/record"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/release"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
)

// The rest of the relay knows the parts' types by these names, and so imports only this package.
//
//revive:disable:exported Each is explained where it is defined.

// What delivery is given.
type (
	Node        = env.Node
	SignedBlock = env.SignedBlock
	Sighting    = release.Sighting
	KeptSale    = claims.KeptSale
)

// Its effects.
type (
	Lookup         = locate.Lookup
	Keep           = claims.Keep
	Offered        = offers.Offered
	Examine        = blame.Examine
	InvalidPayload = blame.InvalidPayload
	Delivered      = record.Delivered
	Publish        = release.Publish
	Pin            = release.Pin
	Look           = release.Look
	Followed       = release.Followed
)

// What is known against a bid.
type (
	Grounds   = blame.Grounds
	Payment   = blame.Payment
	Suspicion = blame.Suspicion
)

const MaxValid = claims.MaxValid

func IsFinding(n notices.Notice) bool { return blame.IsFinding(n) }

func SuspicionOn(board *notices.Board, slot auction.Slot) Suspicion {
	return blame.SuspicionOn(board, slot)
}
