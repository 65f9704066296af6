package refill

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// retrySlots is how far the chain must go on without a deposit before that is sent again.
const retrySlots = 4

// Sender refills unattended. It has one nonce in play until the beacon chain has that one's outcome,
// and notes each try before it sends it, so no crash, retry or lagging node passes the target or the limit.
type Sender struct {
	Source
	Key *ecdsa.PrivateKey
	// DailyLimit bounds the deposits of any 24 hours.
	DailyLimit eth.Gwei
	Log        *Log

	// halted holds for this run, even if the log's folder takes no write.
	halted error
}

// Step does what is due, and says what that was.
func (s *Sender) Step(ctx context.Context) (string, error) {
	need, err := s.lookUnlessHalted(ctx)
	if err != nil {
		return "", err
	}
	if wallet := crypto.PubkeyToAddress(s.Key.PublicKey); config.Address(wallet) != need.Wallet {
		return "", fmt.Errorf("the keystore is that of %s, and the roster's wallet is %s", wallet, need.Wallet)
	}
	isDue := need.Short >= s.Target/4 // each deposit costs gas
	last, tried, later := s.Log.around(need.Wallet, need.nonce)
	if last != nil && (isDue || last.Settled == 0) { // a reorg may have undone it since
		if settled, err := s.settle(ctx, need, *last); err != nil {
			return "", err
		} else if !settled {
			return "waiting for the stake to show the last deposit", nil
		}
	}
	if !isDue {
		return "the stake has over three quarters of its target", nil
	}
	if later > 0 { // only a reorg, which both nodes show, takes a nonce back
		if credited, err := s.creditedNonce(ctx, need); err != nil || credited != need.nonce {
			return "", fmt.Errorf("the execution node has the wallet at nonce %d, and a later one was used: it may be out of sync", need.nonce)
		}
		need.Short = less(need.Short, later)
	}
	d := *cmp.Or(tried, &Deposit{Wallet: need.Wallet, Nonce: need.nonce})
	amount, whyNot := need.Amount(less(s.DailyLimit, s.Log.spentBeside(d)))
	if amount == 0 {
		return "", errors.New(whyNot)
	}
	if n := len(d.Tries); n > 0 {
		if amount = min(amount, d.Tries[n-1].Gwei); need.head.Slot < d.Tries[n-1].Slot+retrySlots {
			return "waiting for the last deposit to enter a block", nil
		}
	}
	if err := s.CheckCredited(ctx, need); err != nil {
		return "", err
	}
	return s.send(ctx, need, d, amount)
}

func (s *Sender) lookUnlessHalted(ctx context.Context) (n Need, err error) {
	ours, err := s.ours()
	if err != nil || s.halted != nil {
		return n, cmp.Or(s.halted, err)
	}
	if err = s.Log.whyHalted(ours.Key); err == nil {
		n, err = s.look(ctx, ours)
	}
	if errors.Is(err, errStrayed) {
		s.halted = errors.Join(fmt.Errorf("%w: nothing more is sent to this builder until you delete %s, and this command is started again",
			err, strings.Join(s.Log.haltFiles(ours.Key), " and ")), s.Log.halt(ours.Key, err))
	}
	return n, cmp.Or(s.halted, err)
}

// waiting returns the try that the node's pool has, if any. It fails if another transaction has the nonce, since a deposit would replace that.
func (s *Sender) waiting(ctx context.Context, d Deposit) (*types.Transaction, error) {
	if pending, err := s.Execution.PendingNonceAt(ctx, common.Address(d.Wallet)); err != nil || pending <= d.Nonce {
		return nil, err
	}
	for _, try := range slices.Backward(d.Tries) {
		if tx, isPending, err := s.Execution.TransactionByHash(ctx, try.Hash); err == nil && isPending {
			return tx, nil
		}
	}
	return nil, fmt.Errorf("the wallet's transaction with nonce %d is not known as a deposit of this command's, and must enter a block first", d.Nonce)
}

// send makes a try, which replaces any earlier one with the deposit's nonce.
func (s *Sender) send(ctx context.Context, need Need, d Deposit, amount eth.Gwei) (string, error) {
	call := need.Deposit(amount)
	gas, err := s.Execution.EstimateGas(ctx, ethereum.CallMsg{From: *call.From, To: &call.To, Value: call.Value.ToInt(), Data: call.Data})
	if err != nil {
		return "", fmt.Errorf("the deposit would fail: %w", err)
	}
	gas += gas / 2 // the contract's queue may need new storage by then
	stuck, err := s.waiting(ctx, d)
	if err != nil {
		return "", err
	}
	if d.Tip, d.FeeCap, err = s.fees(ctx, stuck, gas); err != nil {
		return "", err
	}
	chainID := new(big.Int).SetUint64(need.chainID)
	tx, err := types.SignNewTx(s.Key, types.LatestSignerForChainID(chainID), &types.DynamicFeeTx{
		ChainID: chainID, Nonce: d.Nonce, GasTipCap: d.Tip, GasFeeCap: d.FeeCap, Gas: gas, To: &call.To, Value: call.Value.ToInt(), Data: call.Data,
	})
	if err != nil {
		return "", err
	}
	try := Try{tx.Hash(), amount, need.head.Slot}
	if n := len(d.Tries); n > 1 && d.Tries[n-1].Hash == try.Hash { // the first says where to begin a search
		d.Tries = d.Tries[:n-1]
	}
	d.Tries = append(slices.Clone(d.Tries), try)
	d.Gwei, d.At, d.Mined, d.Settled = max(d.Gwei, amount), time.Now(), time.Time{}, 0
	if err := s.Log.note(d); err != nil {
		return "", err
	}
	if _, err := s.waiting(ctx, d); err != nil { // another may have come while the log was synced
		return "", err
	}
	return fmt.Sprintf("sent %s ETH to builder %d, in transaction %s", config.InEther(amount), need.Builder.Index, try.Hash), s.Execution.SendTransaction(ctx, tx)
}

// fees are the market's, and together within MaxFee. They are an eighth above those of a try that is stuck in the pool, as nodes demand of a replacement.
func (s *Sender) fees(ctx context.Context, stuck *types.Transaction, gas uint64) (tip, feeCap *big.Int, err error) {
	head, err := s.Execution.HeaderByNumber(ctx, nil)
	if err == nil {
		tip, err = s.Execution.SuggestGasTipCap(ctx)
	}
	if err != nil {
		return nil, nil, err
	} else if head.BaseFee == nil || gas == 0 {
		return nil, nil, errors.New("the execution node gives no price for the deposit")
	}
	most := new(big.Int).SetUint64(uint64(MaxFee) * params.GWei / gas)
	if new(big.Int).Add(head.BaseFee, tip).Cmp(most) > 0 {
		return nil, nil, fmt.Errorf("gas is so dear that the deposit would cost over %s ETH", config.InEther(MaxFee))
	}
	feeCap = new(big.Int).Add(new(big.Int).Lsh(head.BaseFee, 1), tip)
	if stuck != nil {
		tip, feeCap = outbid(tip, stuck.GasTipCap()), outbid(feeCap, stuck.GasFeeCap())
	}
	lower := func(fee *big.Int) *big.Int { return slices.MinFunc([]*big.Int{fee, most}, (*big.Int).Cmp) }
	return lower(tip), lower(feeCap), nil
}

func outbid(fee, before *big.Int) *big.Int {
	raised := new(big.Int).Add(before, new(big.Int).Add(new(big.Int).Rsh(before, 3), big.NewInt(1)))
	return slices.MaxFunc([]*big.Int{fee, raised}, (*big.Int).Cmp)
}
