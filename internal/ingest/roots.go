package ingest

import (
	"context"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

// RootFinder returns the one of some parent beacon roots that a block is built on, or zero.
type RootFinder func(context.Context, []auction.Hash) (auction.Hash, error)

var errNoSuchRoot = auction.Refuse(auction.Malformed, "the reply must be one of the roots, or zeros")

// rootFinder is nil unless the client can be asked. It is believed, as it could have named any root in its bid.
func (s *session) rootFinder(id uint64, slot auction.Slot) RootFinder {
	if !s.findsRoots {
		return nil
	}
	return func(ctx context.Context, roots []auction.Hash) (none auction.Hash, _ error) {
		fork, err := s.api.backend.Network().ForkAt(slot)
		if err != nil {
			return none, err
		}
		reply, err := s.ask(ctx, slot, stream.WhichRoot{Fork: fork.String(), Roots: roots}.Record(id), nil)
		if err != nil {
			return none, err
		}
		if len(reply) == 1 && len(reply[0].Data) == len(none) {
			if root := auction.Hash(reply[0].Data); root == none || slices.Contains(roots, root) {
				return root, nil
			}
		}
		return none, errNoSuchRoot
	}
}
