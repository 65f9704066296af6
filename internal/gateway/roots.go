package gateway

import (
	"errors"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

var errNoTime = errors.New("the gateway has no time to spare")

// findRoot hashes a beaten block here, since its upload would hold up the builder's next bid.
func (l *link) findRoot(forkName string, produce func() ([]payload.Piece, error), roots []auction.Hash) (root auction.Hash, err error) {
	find := func() error {
		fork, err := submission.ParseFork(forkName)
		if err != nil {
			return err
		}
		pieces, err := produce()
		if err == nil {
			root, err = eth.FindRoot(fork, pieces, roots)
		}
		return err
	}
	if !l.hashing.hasTime() {
		return root, errNoTime
	}
	l.hashing.spend(func() { err = guard.Run(find) })
	return root, err
}
