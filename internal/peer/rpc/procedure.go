package rpc

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Procedure is a method whose request and reply are encoded by package codec.
// Make both structs, so that they can gain fields.
type Procedure[Request, Reply any] Method

// Call is Peers.Call for the procedure.
func (p Procedure[Request, Reply]) Call(ctx context.Context, peers Peers, to roster.RelayID, request Request) (reply Reply, err error) {
	encoded, err := peers.Call(ctx, to, Method(p), codec.Marshal(&request))
	if err == nil {
		err = codec.Unmarshal(encoded, &reply)
	}
	return reply, err
}

// Handle is Peers.Handle for the procedure.
func (p Procedure[Request, Reply]) Handle(peers Peers, handler func(context.Context, roster.RelayID, Request) (Reply, error)) {
	peers.Handle(Method(p), func(ctx context.Context, from roster.RelayID, encoded []byte) ([]byte, error) {
		var request Request
		if err := codec.Unmarshal(encoded, &request); err != nil {
			return nil, err
		}
		reply, err := handler(ctx, from, request)
		if err != nil {
			return nil, err
		}
		return codec.Marshal(&reply), nil
	})
}
