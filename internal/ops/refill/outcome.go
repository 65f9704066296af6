package refill

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// searchBlocks is how far back the beacon chain is read. No reorg is taken to be deeper.
const searchBlocks = 128

// branch yields the head and its forebears.
func (n Need) branch(ctx context.Context) iter.Seq2[beacon.FinalBlock, error] {
	return func(yield func(beacon.FinalBlock, error) bool) {
		b, err := n.head, error(nil)
		for read := 1; yield(b, err) && err == nil && read < searchBlocks && b.Slot > 0; read++ {
			b, err = n.chain.FinalBlock(ctx, b.Parent)
		}
	}
}

// creditedNonce returns the wallet's nonce below which the builder's balance has every deposit.
// That is its nonce after the newest payload that the head builds on and that emptied the contract's queue.
func (s *Source) creditedNonce(ctx context.Context, n Need) (uint64, error) {
	var child *beacon.FinalBlock
	for b, err := range n.branch(ctx) {
		if err != nil {
			return 0, err
		} else if child != nil && child.BuiltOn == b.Payload && len(child.Deposits) < eth.MaxBuilderDeposits {
			return s.Execution.NonceAtHash(ctx, common.Address(n.Wallet), common.Hash(b.Payload))
		}
		child = &b
	}
	return 0, errors.New("no recent payload has emptied the queue of builders' deposits")
}

// CheckCredited fails if the wallet has sent something that the builder's balance may not show yet, such as a deposit by hand.
// An execution node that lacks the head's payloads is behind the beacon node, and so knows of nothing such.
func (s *Source) CheckCredited(ctx context.Context, n Need) error {
	if credited, err := s.creditedNonce(ctx, n); err == nil && credited < n.nonce {
		return errors.New("the beacon chain has yet to take in the wallet's last transaction, which may be a deposit")
	}
	return nil
}

// settle reports whether the head's balance has the outcome of a deposit whose nonce has been used, and notes what it learns.
func (s *Sender) settle(ctx context.Context, n Need, d Deposit) (settled bool, err error) {
	if len(d.Tries) == 0 && !d.Mined.IsZero() && d.Settled == 0 {
		d.Settled = n.chain.Network().SlotAt(d.Mined)
	}
	if d.Settled > 0 && d.Settled+searchBlocks < n.head.Slot {
		return true, nil
	}
	before := d
	gwei, settled, err := s.outcome(ctx, n, d)
	if d.Mined.IsZero() {
		d.Mined = time.Now()
	}
	if !settled {
		d.Settled = 0
	} else if d.Gwei = gwei; d.Settled == 0 {
		d.Settled = n.head.Slot
	}
	if d.Mined != before.Mined || d.Settled != before.Settled || d.Gwei != before.Gwei {
		err = errors.Join(err, s.Log.note(d))
	}
	return settled, err
}

// outcome returns what the limit must count. That is nothing only if both chains show that no try took effect.
func (s *Sender) outcome(ctx context.Context, n Need, d Deposit) (_ eth.Gwei, known bool, _ error) {
	tries, most := d.Tries, d.Gwei
	if len(tries) == 0 {
		tries = []Try{{Gwei: d.Gwei, Slot: n.chain.Network().SlotAt(d.At)}}
	}
	for _, try := range tries {
		most = max(most, try.Gwei)
	}
	searched := false
	for b, err := range n.branch(ctx) {
		if searched = err == nil && b.Slot <= tries[0].Slot; searched || err != nil {
			break
		}
		for _, listed := range b.Deposits {
			if listed.Key == n.key && listed.TopsUp() && slices.ContainsFunc(tries, func(try Try) bool { return try.Gwei == listed.Amount }) {
				return most, true, nil
			}
		}
	}
	if credited, err := s.creditedNonce(ctx, n); err != nil {
		return 0, false, fmt.Errorf("cannot tell whether the stake shows the last deposit: %w", err)
	} else if credited <= d.Nonce {
		return 0, false, nil
	} else if !searched || len(d.Tries) == 0 {
		return most, true, nil
	}
	for _, try := range tries {
		switch receipt, err := s.Execution.TransactionReceipt(ctx, try.Hash); {
		case errors.Is(err, ethereum.NotFound):
		case err != nil:
			return 0, false, fmt.Errorf("the stake does not show the last deposit, and its receipt cannot be read: %w", err)
		case receipt.Status == types.ReceiptStatusSuccessful: // it went to a builder that the roster had then
			return most, true, nil
		}
	}
	return 0, true, nil
}
