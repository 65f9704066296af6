// Package refill moves the wallet's takings back into the stake. It runs apart from the relays, since none may hold the wallet's key.
//
// The only transaction that it makes is a deposit to the builder that its own roster file names. Relays can stop it, but not steer it.
package refill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
	"github.com/tollgate-relay/tollgate/internal/records/dataapi"
)

const (
	// least is the smallest deposit that the contract takes.
	least eth.Gwei = 1e9
	// MaxFee is the most that one deposit may pay for gas. The wallet keeps that much back.
	MaxFee eth.Gwei = 2e7
	// maxLag is how many slots old the beacon node's head may be. A node calls itself synced while it is far behind.
	maxLag = 4
)

var errStrayed = errors.New("a block which no relay sold has taken stake, so the builder's key may be stolen")

// Beacon is a beacon node.
type Beacon interface {
	Network() *eth.Network
	HeadBlock(context.Context) (beacon.FinalBlock, error)
	FinalBlock(context.Context, auction.Hash) (beacon.FinalBlock, error)
	BuilderAfter(context.Context, beacon.BidBlock, auction.PublicKey) (beacon.Builder, error)
	ChainID(context.Context) (uint64, error)
}

// Execution is an execution node.
type Execution interface {
	ethereum.ChainIDReader
	ethereum.GasEstimator
	ethereum.GasPricer1559
	ethereum.TransactionSender
	BalanceAt(context.Context, common.Address, *big.Int) (*big.Int, error)
	NonceAt(context.Context, common.Address, *big.Int) (uint64, error)
	NonceAtHash(context.Context, common.Address, common.Hash) (uint64, error)
	PendingNonceAt(context.Context, common.Address) (uint64, error)
	TransactionByHash(context.Context, common.Hash) (_ *types.Transaction, isPending bool, _ error)
	TransactionReceipt(context.Context, common.Hash) (*types.Receipt, error)
	HeaderByNumber(context.Context, *big.Int) (*types.Header, error)
}

// Source says what a refill goes by.
type Source struct {
	// Builder reads the roster file's, each time.
	Builder func() (*config.OnChainBuilder, error)
	Relays  []string
	Ask     func(ctx context.Context, relay string) (dataapi.Members, error)
	// Connect is called for each look, which so learns of a fork that has been scheduled since the last.
	Connect   func(context.Context) (Beacon, error)
	Execution Execution
	// Target is the balance to bring the stake back to.
	Target eth.Gwei
}

// Need is a stake that may be refilled, and its wallet.
type Need struct {
	Builder             beacon.Builder
	Wallet              config.Address
	Short, WalletCanPay eth.Gwei

	key            auction.PublicKey
	chainID, nonce uint64
	chain          Beacon
	head           beacon.FinalBlock
}

// Look fails unless it is sure that a deposit would go to the network's own builder, and stay the members'.
func (s *Source) Look(ctx context.Context) (Need, error) {
	ours, err := s.ours()
	if err != nil {
		return Need{}, err
	}
	return s.look(ctx, ours)
}

func (s *Source) ours() (*config.OnChainBuilder, error) {
	ours, err := s.Builder()
	if err == nil && (ours == nil || ours.Wallet == nil) {
		err = errors.New("the roster has no wallet, so the network bids no stake")
	}
	return ours, err
}

func (s *Source) look(ctx context.Context, ours *config.OnChainBuilder) (n Need, err error) {
	checked, doubt := s.askRelays(ctx, ours) // first, so that no node's failure hides a theft
	if errors.Is(doubt, errStrayed) {
		return n, doubt
	}
	if n.chain, err = s.Connect(ctx); err != nil {
		return n, err
	}
	network := n.chain.Network()
	if slot := network.SlotAt(time.Now()); !network.InGloas(slot) {
		return n, errors.New("the chain has no builders until Gloas")
	} else if network.InIzar(slot + auction.Slot(network.SlotsPerEpoch)) {
		return n, errors.New("from Izar on the chain refunds deposits to the old contract, and this version does not know the new one")
	} else if doubt != nil {
		return n, doubt
	}
	if n.head, err = n.chain.HeadBlock(ctx); err != nil {
		return n, fmt.Errorf("cannot read the beacon node's head: %w", err)
	} else if n.head.Slot+maxLag < network.SlotAt(time.Now()) {
		return n, fmt.Errorf("the beacon node has no block after slot %d, so the stake's balance may be out of date", n.head.Slot)
	}
	n.key, n.Wallet = auction.PublicKey(ours.Key), *ours.Wallet
	if n.Builder, err = n.chain.BuilderAfter(ctx, n.head.BidBlock, n.key); err != nil {
		return n, fmt.Errorf("cannot look the builder up: %w", err)
	} else if n.Builder.Status != beacon.Active { // a deposit with no signature is lost unless the builder is there for good
		return n, fmt.Errorf("the chain has the builder as %s, not active: see `tollgate builder-deposit`", n.Builder.Status)
	} else if err := onchain.CheckOwner(n.Builder, ours.WithdrawalAddress); err != nil {
		return n, err
	}
	if n.chainID, err = s.chainID(ctx, n.chain); err != nil {
		return n, err
	}
	if n.nonce, err = s.Execution.NonceAt(ctx, common.Address(n.Wallet), nil); err != nil {
		return n, fmt.Errorf("cannot read the wallet's nonce: %w", err)
	}
	wei, err := s.Execution.BalanceAt(ctx, common.Address(n.Wallet), nil)
	if err != nil {
		return n, fmt.Errorf("cannot read the wallet's balance: %w", err)
	}
	balance := new(big.Int).Div(wei, big.NewInt(params.GWei))
	if !balance.IsUint64() {
		return n, fmt.Errorf("the execution node says that the wallet has %s wei, which is more than there is", wei)
	}
	n.Builder.Balance = max(n.Builder.Balance, checked)
	n.Short, n.WalletCanPay = less(s.Target, n.Builder.Balance), less(eth.Gwei(balance.Uint64()), MaxFee+1)
	return n, nil
}

func less(a, b eth.Gwei) eth.Gwei { return a - min(a, b) }

func (s *Source) chainID(ctx context.Context, chain Beacon) (uint64, error) {
	consensus, err := chain.ChainID(ctx)
	if err != nil {
		return 0, err
	}
	execution, err := s.Execution.ChainID(ctx)
	if err != nil {
		return 0, fmt.Errorf("cannot reach the execution node: %w", err)
	} else if !execution.IsUint64() || execution.Uint64() != consensus {
		return 0, fmt.Errorf("the beacon node is on chain %d, and the execution node on chain %s", consensus, execution)
	}
	return consensus, nil
}

// askRelays keeps an old roster file from feeding a builder whose key an expelled member has. Any one relay's doubt is enough.
// It returns the highest balance that they have checked, since what has left the stake after that may have been stolen.
func (s *Source) askRelays(ctx context.Context, ours *config.OnChainBuilder) (checked eth.Gwei, doubt error) {
	silent, confirmed := errors.New("no relay confirms the roster's builder"), false
	for _, relay := range s.Relays {
		members, err := s.Ask(ctx, relay)
		newest := *cmp.Or(members.Next, &members.Roster)
		switch b := newest.Builder; {
		case err != nil:
			silent = errors.Join(silent, fmt.Errorf("%s: %w", relay, err))
		case members.StakeStrayed:
			return 0, fmt.Errorf("%s says that %w", relay, errStrayed)
		case b == nil || b.Key != auction.PublicKey(ours.Key).String() || b.Wallet != ours.Wallet.String():
			doubt = fmt.Errorf("%s has roster version %d, with another builder or wallet than this roster file: install the one that the members approved", relay, newest.Version)
		case members.Builder == nil || members.Builder.Key != b.Key: // it is a spare, which has yet to sell
			confirmed = true
		case members.StakeUnchecked:
			silent = errors.Join(silent, fmt.Errorf("%s has yet to check who spent that builder's stake", relay))
		default:
			confirmed, checked = true, max(checked, eth.Gwei(members.StakeChecked))
		}
	}
	if doubt == nil && !confirmed {
		doubt = silent
	}
	return checked, doubt
}

// Amount is what can be deposited within a limit. It says why if that is nothing.
func (n Need) Amount(limit eth.Gwei) (_ eth.Gwei, whyNot string) {
	switch {
	case n.Short < least:
		return 0, fmt.Sprintf("the stake has %s ETH, which is less than 1 ETH short", config.InEther(n.Builder.Balance))
	case n.WalletCanPay < least:
		return 0, fmt.Sprintf("the stake is %s ETH short, but the wallet can pay only %s, and a deposit is at least 1", config.InEther(n.Short), config.InEther(n.WalletCanPay))
	case limit < least:
		return 0, fmt.Sprintf("the stake is %s ETH short, but only %s is left of the day's limit", config.InEther(n.Short), config.InEther(limit))
	}
	return min(n.Short, n.WalletCanPay, limit), ""
}

// Deposit returns the transaction for the wallet to send.
func (n Need) Deposit(amount eth.Gwei) eth.Transaction {
	tx := eth.BuilderTopUp(n.chainID, n.key, eth.Address(n.Builder.WithdrawalAddress), amount)
	tx.From = new(common.Address(n.Wallet))
	return tx
}
