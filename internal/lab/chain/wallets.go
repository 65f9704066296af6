package chain

import (
	"errors"
	"math/big"
	"net/http"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// depositGas is about what the contract takes. The chain charges none of it.
const depositGas = 250_000

// wallets has what each account has sent. One has only what staked blocks have paid it.
type wallets struct {
	mu   sync.Mutex
	sent map[common.Address][]*types.Transaction
}

// walletAPI is as much of an execution node as `tollgate refill-stake` needs. It knows only the latest state.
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

func (a walletAPI) GetBalance(of common.Address, _ string) *hexutil.Big {
	w := &a.s.plan.wallets
	w.mu.Lock()
	defer w.mu.Unlock()
	return (*hexutil.Big)(a.balance(of))
}

func (a walletAPI) balance(of common.Address) *big.Int {
	wei, s := new(big.Int), a.s
	for child := s.latest().head; child.parent != nil; child = child.parent {
		if sold := s.saleIn(child.parent); sold != nil && sold.value > 0 && s.plan.builtOn(child) == sold.payload && sold.payment != nil && *sold.payment.To() == of {
			wei.Add(wei, sold.payment.Value())
		}
	}
	for _, tx := range s.plan.wallets.sent[of] {
		wei.Sub(wei, tx.Value())
	}
	return wei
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
	case tx.Cost().Cmp(a.balance(from)) > 0:
		return none, errors.New("insufficient funds for gas * price + value")
	}
	if _, err := a.s.takeDeposit(eth.Transaction{To: *tx.To(), Value: (*hexutil.Big)(tx.Value()), Data: tx.Data()}); err != nil {
		return none, err
	}
	if w.sent == nil {
		w.sent = map[common.Address][]*types.Transaction{}
	}
	w.sent[from] = append(w.sent[from], tx)
	return tx.Hash(), nil
}
