package eth

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/types/bal"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Forwarder is the contract through which many builders pay. It hands the whole value to the recipient that
// its call data names, without running the recipient's code, and only in a block with the timestamp named there.
var Forwarder = Address(common.HexToAddress("0xFEEEEEE44046c3f61a8CC081E0918eF0de0a7ffC"))

// MainnetValidatorsRoot names the one chain that is known to have the Forwarder.
var MainnetValidatorsRoot = auction.Hash(common.HexToHash("0x4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95"))

// forwarderGas is what the forwarder's code costs before Gloas, if the recipient's account exists.
const forwarderGas = 7638

// ForwarderCall returns the call data that pays a recipient in the block with a timestamp.
func ForwarderCall(timestamp uint64, recipient Address) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(timestamp)), recipient[:]...) //nolint:gosec // the contract reads four bytes
}

// CheckPayment requires a block's last transaction to send the bid's value to the trace's fee
// recipient, directly or through the Forwarder. Every other way to pay takes chain state to
// verify, so a block that will be simulated need not pass this.
//
// A payment can fail and leave its block valid. From Gloas on, the access list shows whether it
// did, so a block that passes either pays or is invalid. Before Gloas nothing in the block shows it.
func (n *Network) CheckPayment(fork Fork, p payload.Payload) error {
	return n.CheckPaymentTo(Address{}, fork, p)
}

// CheckPaymentTo is CheckPayment for a block that pays a wallet, unless that is zero, in place of the fee recipient.
func (n *Network) CheckPaymentTo(wallet Address, fork Fork, p payload.Payload) error {
	b, err := submission.Sort(fork, p)
	if err != nil {
		return err
	}
	frame, err := ParseFrame(fork, b.Frame.Whole)
	if err != nil {
		return err
	}
	frame.Trace.FeeRecipient = cmp.Or(wallet, frame.Trace.FeeRecipient)
	if flaw := n.paymentFlaw(frame, b); flaw != "" {
		return auction.Refuse(auction.BadPayload, "this relay has no simulator, so the block's last transaction must send %s wei to %s, "+
			"directly or through the forwarder at %s, but it %s", frame.Trace.Value, frame.Trace.FeeRecipient, Forwarder, flaw)
	}
	return nil
}

// PaymentOf returns the hash of the transaction with which a block passes CheckPayment.
func (n *Network) PaymentOf(fork Fork, p payload.Payload) (auction.Hash, error) {
	b, err := submission.Sort(fork, p)
	if err := cmp.Or(err, n.CheckPayment(fork, p)); err != nil {
		return auction.Hash{}, err
	}
	return auction.Hash(lastTransaction(b).Hash()), nil
}

// InvitesRebids reports whether a block from before Gloas ends by sending its proposer another amount than it bids.
// It can then be bid at either, and the proposer's signature will not say which was taken.
func InvitesRebids(fork Fork, trace *SignedTrace, p payload.Payload) bool {
	if fork >= Gloas {
		return false
	}
	b, err := submission.Sort(fork, p)
	if err != nil {
		return false
	}
	last := lastTransaction(b)
	if last == nil || last.To() == nil {
		return false
	}
	to := Address(*last.To())
	return (to == trace.FeeRecipient || to == Forwarder) && last.Value().Cmp(trace.Value.Big()) != 0
}

// lastTransaction returns nil if it is missing or malformed.
func lastTransaction(b *submission.Body) *types.Transaction {
	last := new(types.Transaction)
	if len(b.Transactions) == 0 || last.UnmarshalBinary(b.Transactions[len(b.Transactions)-1].Data) != nil {
		return nil
	}
	return last
}

func (n *Network) paymentFlaw(frame *Frame, b *submission.Body) string {
	last, recipient := lastTransaction(b), frame.Trace.FeeRecipient
	if last == nil {
		return "is missing or malformed"
	}
	forwarded := last.To() != nil && Address(*last.To()) == Forwarder
	gas := leastGas(frame.Fork, last, forwarded)
	switch {
	case forwarded && !bytes.Equal(last.Data(), ForwarderCall(frame.Execution.Timestamp, recipient)):
		return "does not give the forwarder this block's timestamp and that recipient"
	case forwarded && !n.hasForwarder(frame.Fork, b):
		return "pays the forwarder's address, where this chain is not known to have that contract"
	case !forwarded && (last.To() == nil || Address(*last.To()) != recipient):
		return "has another recipient"
	case last.Value().Cmp(frame.Trace.Value.Big()) < 0:
		return "transfers " + last.Value().String()
	case !forwarded && len(last.Data()) > 0 || last.Type() == types.SetCodeTxType:
		return "carries call data or code"
	case last.Gas() < gas || last.GasFeeCapIntCmp(frame.Execution.BaseFeePerGas.ToBig()) < 0:
		return fmt.Sprintf("does not pay for its gas, which is at least %d at the block's base fee", gas)
	}
	switch payer, err := senderOf(last); {
	case err != nil:
		return "has no valid signature"
	case Address(payer) == recipient:
		return "comes from the recipient's own account"
	case frame.Fork >= Gloas && !tookEffect(frame, b, last, Address(payer)):
		return "moves no money, by the block's access list"
	}
	return ""
}

func senderOf(transaction *types.Transaction) (common.Address, error) {
	if transaction.ChainId().Sign() > 0 {
		return types.LatestSignerForChainID(transaction.ChainId()).Sender(transaction)
	}
	return types.HomesteadSigner{}.Sender(transaction)
}

// hasForwarder judges by a block whose last transaction pays that address. The contract keeps nothing, and an
// empty account keeps it all. Only an access list shows which happened.
func (n *Network) hasForwarder(fork Fork, b *submission.Body) bool {
	if fork < Gloas {
		return n.GenesisValidatorsRoot == MainnetValidatorsRoot
	}
	_, kept := balancesAround(b, Forwarder, len(b.Transactions))
	return kept == nil || kept.Sign() == 0
}

// leastGas is the gas below which a payment is sure to fail. From Gloas on it need not be exact, since the outcome is checked.
func leastGas(fork Fork, payment *types.Transaction, forwarded bool) uint64 {
	if fork >= Gloas {
		return params.TxGas
	}
	data, list := payment.Data(), payment.AccessList()
	zeros := bytes.Count(data, []byte{0})
	gas := params.TxGas + uint64(zeros)*params.TxDataZeroGas + uint64(len(data)-zeros)*params.TxDataNonZeroGasEIP2028 + //nolint:gosec // counts
		uint64(len(list))*params.TxAccessListAddressGas + uint64(list.StorageKeys())*params.TxAccessListStorageKeyGas //nolint:gosec // counts
	if forwarded {
		gas += forwarderGas
	}
	return gas
}

// tookEffect reports whether the access list has a change of balance that a failed payment could not have
// made. A failure moves only fees, from the payer to the coinbase. Both sides are looked at, because the
// recipient may be the coinbase, or a contract that passes the money straight on.
func tookEffect(frame *Frame, b *submission.Body, payment *types.Transaction, payer Address) bool {
	index := len(b.Transactions)
	fees := new(big.Int).Sub(payment.Cost(), payment.Value())
	beyondFees := func(from, to *big.Int) bool {
		return from != nil && to != nil && new(big.Int).Sub(to, from).Cmp(fees) > 0
	}
	before, after := balancesAround(b, frame.Trace.FeeRecipient, index)
	tipped := Address(frame.Execution.FeeRecipient) == frame.Trace.FeeRecipient && payment.GasTipCap().Sign() > 0
	if after != nil && !tipped || beyondFees(before, after) {
		return true
	}
	before, after = balancesAround(b, payer, index)
	return beyondFees(after, before)
}

// balancesAround returns an account's balance before and after the transaction at an index, which counts from 1.
// A list has only changes, so either is nil if it was not the result of one.
func balancesAround(b *submission.Body, address Address, index int) (before, after *big.Int) {
	for encoded := range b.Accounts(address) {
		var account bal.AccountAccess
		if rlp.DecodeBytes(encoded, &account) != nil {
			continue
		}
		for _, change := range account.BalanceChanges {
			if at := int(change.BlockAccessIndex); at < index {
				before = change.PostBalance.ToBig()
			} else if at == index {
				after = change.PostBalance.ToBig()
			}
		}
		break
	}
	return before, after
}

// addressIn returns the address of one of an access list's accounts, or anything if that is malformed.
func addressIn(account []byte) []byte {
	fields, _, _ := rlp.SplitList(account)
	named, _, _ := rlp.SplitString(fields)
	return named
}
