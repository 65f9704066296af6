package chain

import (
	"cmp"
	"errors"
	"math/big"
	"net/http"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// depositGas is about what the contract takes. The chain charges none of it.
const depositGas = 250_000

// wallets has what each account has sent. One has only what staked blocks have paid it.
type wallets struct {
	mu   sync.Mutex
	sent map[common.Address][]transfer
}

// transfer is a deposit that counts from a slot on, and so is in the payload that the slot's block builds on.
type transfer struct {
	wei  *big.Int
	slot auction.Slot
}

// walletAPI is as much of an execution node as `tollgate refill-stake` and the books need.
type walletAPI struct{ s *Server }

func (s *Server) executionNode() http.Handler {
	server := rpc.NewServer()
	if err := server.RegisterName("eth", walletAPI{s}); err != nil {
		panic(err) // it has methods
	}
	return server
}

func (walletAPI) ChainId() hexutil.Uint64              { return ID } //nolint:revive // the method is named for eth_chainId
func (walletAPI) EstimateGas(any) hexutil.Uint64       { return depositGas }
func (walletAPI) MaxPriorityFeePerGas() hexutil.Uint64 { return 1 }

func (a walletAPI) GetBlockByNumber(string, bool) *types.Header {
	return &types.Header{Number: new(big.Int).SetUint64(uint64(a.s.latest().head.slot)), Difficulty: new(big.Int), BaseFee: big.NewInt(params.GWei)}
}

func (a walletAPI) GetTransactionCount(of common.Address, _ string) hexutil.Uint64 {
	w := &a.s.plan.wallets
	w.mu.Lock()
	defer w.mu.Unlock()
	return hexutil.Uint64(len(w.sent[of]))
}

// GetBalance takes a block's hash, and otherwise answers for the newest.
func (a walletAPI) GetBalance(of common.Address, at rpc.BlockNumberOrHash) (*hexutil.Big, error) {
	w, above, upTo := &a.s.plan.wallets, a.s.latest().head, ^auction.Slot(0)
	if hash, named := at.Hash(); named {
		var first *block
		for b := above; b.parent != nil; b = b.parent {
			if a.s.plan.builtOn(b) == auction.Hash(hash) {
				first = b
			}
		}
		if first == nil {
			return nil, errors.New("header for hash not found")
		}
		above, upTo = first, first.slot
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return (*hexutil.Big)(a.balance(of, above, upTo)), nil
}

// balance counts the payloads under a block, and the transfers up to a slot.
func (a walletAPI) balance(of common.Address, above *block, upTo auction.Slot) *big.Int {
	wei, s := new(big.Int), a.s
	for child := above; child.parent != nil; child = child.parent {
		if sold := s.saleIn(child.parent); sold != nil && sold.value > 0 && s.plan.builtOn(child) == sold.payload && sold.payment != nil && *sold.payment.To() == of {
			wei.Add(wei, sold.payment.Value())
		}
	}
	for _, sent := range s.plan.wallets.sent[of] {
		if sent.slot <= upTo {
			wei.Sub(wei, sent.wei)
		}
	}
	return wei
}

// executionNode returns that of the server with the newest head, or nil if there is no server.
func (p *Plan) executionNode() http.Handler {
	p.mu.Lock()
	servers := slices.Clone(p.servers)
	p.mu.Unlock()
	if len(servers) == 0 {
		return nil
	}
	return slices.MaxFunc(servers, func(a, b *Server) int { return cmp.Compare(a.latest().head.slot, b.latest().head.slot) }).executionNode()
}

// SendRawTransaction takes only builders' deposits.
func (a walletAPI) SendRawTransaction(raw hexutil.Bytes) (none common.Hash, err error) {
	tx, w := new(types.Transaction), &a.s.plan.wallets
	if err := tx.UnmarshalBinary(raw); err != nil {
		return none, err
	}
	from, err := types.Sender(types.LatestSignerForChainID(big.NewInt(ID)), tx)
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case err != nil:
		return none, err
	case tx.To() == nil || tx.Gas() < depositGas || tx.Nonce() != uint64(len(w.sent[from])):
		return none, errors.New("the transaction has no recipient, too little gas or the wrong nonce")
	case tx.Cost().Cmp(a.balance(from, a.s.latest().head, ^auction.Slot(0))) > 0:
		return none, errors.New("insufficient funds for gas * price + value")
	}
	slot, err := a.s.takeDeposit(eth.Transaction{To: *tx.To(), Value: (*hexutil.Big)(tx.Value()), Data: tx.Data()})
	if err != nil {
		return none, err
	}
	if w.sent == nil {
		w.sent = map[common.Address][]transfer{}
	}
	w.sent[from] = append(w.sent[from], transfer{tx.Value(), slot})
	return tx.Hash(), nil
}
