package beacon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// A builder's status is one of these.
const (
	Pending = "pending"
	Active  = "active"
	Exited  = "exited"
	// Unknown is that of a key which is not in the list.
	Unknown = "unknown"
)

// ErrNoPQBuilder says that a builder cannot be looked up.
var ErrNoPQBuilder = errors.New("from Izar on a builder is known by its post-quantum key, and this one's is not at hand")

// Builder is an entry in the beacon state's list of builders.
type Builder struct {
	Index   uint64 `json:"index,string"`
	Status  string `json:"status"`
	Deposit `json:"builder"`
}

// Deposit is a builder's stake, and who may take it out.
type Deposit struct {
	Balance           stake.Gwei                 `json:"balance,string"`
	WithdrawalAddress bellatrix.ExecutionAddress `json:"execution_address"`
	Epoch             uint64                     `json:"deposit_epoch,string"`
	// Withdrawable is the epoch from which an exited builder is paid out.
	Withdrawable uint64 `json:"withdrawable_epoch,string"`
}

// KnowAs has a builder looked up by its post-quantum key in the states of Izar, which has dropped its other key.
func (c *Client) KnowAs(builder auction.PublicKey, key xmss.PublicKey) {
	c.pqKeys.Store(builder, eth.PQKey(key))
}

// HearOf takes another relay's word for the key that the chain knows a builder by. Only KnowAs vouches for a key that this relay could sign with.
func (c *Client) HearOf(builder, name auction.PublicKey) {
	if name != builder {
		c.heardKeys.Store(builder, name)
	}
}

func (c *Client) builderKeyAt(slot auction.Slot, builder auction.PublicKey) (auction.PublicKey, error) {
	key, err := c.heldKeyAt(slot, builder)
	if heard, known := c.heardKeys.Load(builder); known && err != nil {
		return heard.(auction.PublicKey), nil //nolint:forcetypeassert // only HearOf stores
	}
	return key, err
}

func (c *Client) heldKeyAt(slot auction.Slot, builder auction.PublicKey) (auction.PublicKey, error) {
	if !c.network.InIzar(slot) {
		return builder, nil
	}
	known, _ := c.pqKeys.Load(builder)
	if key, ok := known.(auction.PublicKey); ok {
		return key, nil
	}
	return builder, ErrNoPQBuilder
}

// Builder looks a key up in the head state of a node that is in sync. It fails until the head is in Gloas.
func (c *Client) Builder(ctx context.Context, key auction.PublicKey) (Builder, error) {
	key, err := c.heldKeyAt(c.SlotNow(), key)
	if err != nil {
		return Builder{}, err
	}
	return firstAnswer(ctx, c, func(n *node, ctx context.Context) (Builder, error) {
		if err := n.checkSynced(ctx); err != nil {
			return Builder{}, err
		}
		builder, err := n.builderIn(ctx, "head", key)
		if err == nil && builder.Status == Unknown {
			err = c.checkAbsence(ctx, n)
		}
		return builder, err
	})
}

// BuilderAfter looks a key up in the state that follows a block.
func (c *Client) BuilderAfter(ctx context.Context, block BidBlock, key auction.PublicKey) (Builder, error) {
	key, err := c.builderKeyAt(block.Slot, key)
	if err != nil {
		return Builder{}, err
	}
	found, err := firstAnswer(ctx, c, func(n *node, ctx context.Context) (Builder, error) {
		builder, err := n.builderIn(ctx, block.state.String(), key)
		if err == nil {
			return builder, nil
		}
		// A node may not find its newest state by root.
		builder, atHead := n.builderIn(ctx, "head", key)
		if head, failed := n.header(ctx, "head"); errors.Join(atHead, failed) != nil || head.root != block.root {
			return Builder{}, err
		}
		return builder, nil
	})
	// Only this relay's file says that the key is the builder's, so its absence says nothing that another relay could go by.
	if err == nil && found.Status == Unknown && c.network.InIzar(block.Slot) {
		err = fmt.Errorf("%w: the chain has no builder with the key that this relay holds", ErrNoPQBuilder)
	}
	return found, err
}

func (n *node) builderIn(ctx context.Context, state string, key auction.PublicKey) (Builder, error) {
	var reply struct{ Data []Builder }
	err := n.call(ctx, http.MethodPost, "/eth/v1/beacon/states/"+state+"/builders", strings.NewReader(fmt.Sprintf(`{"ids":[%q]}`, idOf(key))), &reply)
	if len(reply.Data) != 1 {
		return Builder{Status: Unknown}, err
	}
	return reply.Data[0], err
}

// Owed is the spec's get_pending_balance_to_withdraw_for_builder, in the head state.
func (c *Client) Owed(ctx context.Context, builder uint64) (stake.Gwei, error) {
	type debt struct {
		Builder uint64     `json:"builder_index,string"`
		Amount  stake.Gwei `json:"amount,string"`
	}
	return firstAnswer(ctx, c, func(n *node, ctx context.Context) (owed stake.Gwei, err error) {
		var payments []struct{ Withdrawal debt }
		var debts []debt
		// A debt moves from the first list to the second, so this order misses none.
		const state = "/eth/v1/beacon/states/head/"
		err = errors.Join(n.get(ctx, state+"builder_pending_payments", &payments), n.get(ctx, state+"builder_pending_withdrawals", &debts))
		for _, payment := range payments {
			debts = append(debts, payment.Withdrawal)
		}
		for _, d := range debts {
			if d.Builder == builder {
				owed += d.Amount
			}
		}
		return owed, err
	})
}

// BidBlock is what a beacon block says of its bid. One from before Gloas has only its slot and parent.
type BidBlock struct {
	stake.Block
	root, state auction.Hash
	// standsFor is zero on a real chain. A devnet's names its blocks before they are sold, and gives the sold payload's hash apart.
	standsFor auction.Hash
}

// AsSold returns the block under the hash that its payload was bid with.
func (b BidBlock) AsSold() stake.Block {
	b.Payload = cmp.Or(b.standsFor, b.Payload)
	return b.Block
}

// BidBlock reads a block by its root.
func (c *Client) BidBlock(ctx context.Context, root auction.Hash) (BidBlock, error) {
	return firstAnswer(ctx, c, func(n *node, ctx context.Context) (BidBlock, error) {
		b, err := n.bidBlock(ctx, c.network, root)
		return b.BidBlock, err
	})
}

func (n *node) bidBlock(ctx context.Context, network *eth.Network, root auction.Hash) (FinalBlock, error) {
	var block struct {
		Message struct {
			Slot   auction.Slot `json:"slot,string"`
			Parent phase0.Root  `json:"parent_root"`
			State  phase0.Root  `json:"state_root"`
			Body   struct {
				Bid struct {
					Message struct {
						Payload phase0.Root `json:"block_hash"`
						BuiltOn phase0.Root `json:"parent_block_hash"`
						Builder *uint64     `json:"builder_index,string"`
						Value   stake.Gwei  `json:"value,string"`
						Sold    phase0.Root `json:"devnet_stands_for"`
					}
				} `json:"signed_execution_payload_bid"`
				Requests struct {
					Deposits []struct {
						Key    string `json:"pubkey"`
						Amount number
						eth.DepositProof
					} `json:"builder_deposits"`
				} `json:"parent_execution_requests"`
			}
		}
	}
	err := n.get(ctx, "/eth/v2/beacon/blocks/"+root.String(), &block)
	m, bid := block.Message, block.Message.Body.Bid.Message
	b := BidBlock{root: root, state: auction.Hash(m.State), standsFor: auction.Hash(bid.Sold), Block: stake.Block{
		Slot: m.Slot, Parent: auction.Hash(m.Parent), Payload: auction.Hash(bid.Payload), BuiltOn: auction.Hash(bid.BuiltOn), Value: bid.Value,
	}}
	if bid.Builder != nil {
		b.Builder = *bid.Builder
	} else if err == nil && network.InGloas(m.Slot) {
		err = errors.New("the block names no builder")
	}
	whole := FinalBlock{BidBlock: b}
	for _, d := range m.Body.Requests.Deposits {
		key, _ := eth.ParseValidatorKey(d.Key) // anyone may deposit, and one that cannot be read is not the network's
		whole.Deposits = append(whole.Deposits, BuilderDeposit{key, stake.Gwei(d.Amount), d.DepositProof})
	}
	return whole, err
}

// ChainID returns the execution chain's id.
func (c *Client) ChainID(ctx context.Context) (uint64, error) {
	return firstAnswer(ctx, c, func(n *node, ctx context.Context) (uint64, error) {
		var contract struct {
			ChainID number `json:"chain_id"`
		}
		err := n.get(ctx, "/eth/v1/config/deposit_contract", &contract)
		return uint64(contract.ChainID), err
	})
}

// HeadBlock reads the head of a node that is in sync. It fails until that is in Gloas.
func (c *Client) HeadBlock(ctx context.Context) (FinalBlock, error) {
	return firstAnswer(ctx, c, func(n *node, ctx context.Context) (FinalBlock, error) {
		if err := n.checkSynced(ctx); err != nil {
			return FinalBlock{}, err
		}
		h, err := n.header(ctx, "head")
		if err != nil {
			return FinalBlock{}, err
		}
		return n.bidBlock(ctx, c.network, h.root)
	})
}
