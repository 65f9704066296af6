// Package sample has one of each thing that package wire looks for.
package sample

import (
	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

type span struct{ From, To uint64 }

type vote struct{ Spans []span }

type note struct{ Text string }

var _ = new(codec.Union).Add(&vote{})

var _ = codec.Marshal(&note{})

const _ rpc.Procedure[struct{}, struct{ Known bool }] = "ask"
