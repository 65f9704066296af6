package refill

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// creditSlots is how long a deposit is given to enter a block, and then to show in the builder's balance.
const creditSlots = 4

// Sender refills unattended. It has one nonce in play at a time, and notes each deposit before it signs, so no crash or retry passes the limit.
type Sender struct {
	Source
	Key *ecdsa.PrivateKey
	// DailyLimit bounds the deposits of any 24 hours.
	DailyLimit eth.Gwei
	Log        *Log

	// halted outlasts the relays' report of a theft, which ends after a few epochs.
	halted error
}

// Step does what is due, and says what that was.
func (s *Sender) Step(ctx context.Context) (string, error) {
	need, err := s.Look(ctx)
	if errors.Is(err, errStrayed) {
		s.halted = fmt.Errorf("%w: nothing more is sent until this command is started again", err)
	}
	if err = cmp.Or(s.halted, err); err != nil {
		return "", err
	}
	wallet := crypto.PubkeyToAddress(s.Key.PublicKey)
	if config.Address(wallet) != need.Wallet {
		return "", fmt.Errorf("the keystore is that of %s, and the roster's wallet is %s", wallet, need.Wallet)
	}
	nonce, err := s.Execution.NonceAt(ctx, wallet, nil)
	if err != nil {
		return "", err
	}
	now, patience := time.Now(), creditSlots*s.Beacon.Network().SlotDuration
	switch last, made := s.Log.last(config.Address(wallet)); {
	case !made:
	case last.Nonce > nonce:
		return "", fmt.Errorf("the execution node has the wallet at nonce %d, and %d was used: it may be out of sync", nonce, last.Nonce)
	case last.Nonce == nonce && now.Sub(last.At) < patience:
		return "waiting for the last deposit to enter a block", nil
	case last.Nonce == nonce:
		return s.send(ctx, need, last)
	case last.Mined.IsZero():
		last.Mined = now
		return "the last deposit has left the wallet", s.Log.note(last)
	case now.Sub(last.Mined) < patience:
		return "waiting for the stake to show the last deposit", nil
	}
	if need.Short < s.Target/4 { // each deposit costs gas
		return "the stake has over three quarters of its target", nil
	}
	amount, whyNot := need.Amount(less(s.DailyLimit, s.Log.spentSince(now.Add(-day))))
	if amount == 0 {
		return "", errors.New(whyNot)
	}
	return s.send(ctx, need, Deposit{Wallet: config.Address(wallet), Nonce: nonce, Gwei: amount})
}

// send makes a deposit, or makes it again with the same nonce and amount.
func (s *Sender) send(ctx context.Context, need Need, d Deposit) (string, error) {
	call := need.Deposit(d.Gwei)
	gas, err := s.Execution.EstimateGas(ctx, ethereum.CallMsg{From: *call.From, To: &call.To, Value: call.Value.ToInt(), Data: call.Data})
	if err != nil {
		return "", fmt.Errorf("the deposit would fail: %w", err)
	}
	gas += gas / 2 // the contract's queue may need new storage by then
	if d.Tip, d.FeeCap, err = s.fees(ctx, d, gas); err != nil {
		return "", err
	}
	d.At, d.Mined = time.Now(), time.Time{}
	if err := s.Log.note(d); err != nil {
		return "", err
	}
	chainID := new(big.Int).SetUint64(need.chainID)
	tx, err := types.SignNewTx(s.Key, types.LatestSignerForChainID(chainID), &types.DynamicFeeTx{
		ChainID: chainID, Nonce: d.Nonce, GasTipCap: d.Tip, GasFeeCap: d.FeeCap, Gas: gas, To: &call.To, Value: call.Value.ToInt(), Data: call.Data,
	})
	if err == nil {
		err = s.Execution.SendTransaction(ctx, tx)
	}
	return fmt.Sprintf("sent %s ETH to builder %d, in transaction %s", config.InEther(d.Gwei), need.Builder.Index, tx.Hash()), err
}

// fees are an eighth above any earlier try's, as nodes demand of a replacement, and together within MaxFee.
func (s *Sender) fees(ctx context.Context, earlier Deposit, gas uint64) (tip, feeCap *big.Int, err error) {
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
	outbid := func(fee, before *big.Int) *big.Int {
		if before != nil {
			if raised := new(big.Int).Add(before, new(big.Int).Add(new(big.Int).Rsh(before, 3), big.NewInt(1))); raised.Cmp(fee) > 0 {
				fee = raised
			}
		}
		if fee.Cmp(most) > 0 {
			return most
		}
		return fee
	}
	return outbid(tip, earlier.Tip), outbid(new(big.Int).Add(new(big.Int).Lsh(head.BaseFee, 1), tip), earlier.FeeCap), nil
}
