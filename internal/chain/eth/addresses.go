package eth

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/types/bal"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/chain/frametx"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// AddressList is one edition of the operators' list. It is safe for concurrent use.
type AddressList struct {
	// All is in order, and must not be modified.
	All []Address
	has map[Address]bool
	// parties gives a transaction's party that is on the list, or nil. Each function works that out once, however many bids ask at a time.
	parties *memo[func() *Address]
}

// NewAddressList returns the list of some addresses, in any order.
func NewAddressList(addresses []Address) *AddressList {
	l := &AddressList{has: make(map[Address]bool, len(addresses)), parties: newMemo[func() *Address](rememberedTransactions)}
	l.All = slices.Compact(slices.SortedFunc(slices.Values(addresses), func(a, b Address) int { return bytes.Compare(a[:], b[:]) }))
	for _, address := range l.All {
		l.has[address] = true
	}
	return l
}

// CheckAddresses refuses a block that involves an address which its proposer avoids. It also says how many
// signatures it had to recover, which is its main cost. The payload must have passed Summarise.
func (t *Terms) CheckAddresses(fork Fork, p payload.Payload) (recovered int, _ error) {
	if t == nil || !t.Filtered {
		return 0, nil
	}
	b, err := submission.Sort(fork, p)
	if err != nil {
		return 0, err
	}
	frame, err := ParseFrame(fork, b.Frame.Whole)
	if err != nil {
		return 0, err
	}
	for _, paid := range [...]Address{Address(frame.Execution.FeeRecipient), frame.Trace.FeeRecipient} {
		if t.Avoided.has[paid] {
			return 0, involves(paid, "is a fee recipient")
		}
	}
	if fork >= Gloas {
		if err := t.Avoided.checkAccesses(b); err != nil {
			return 0, err
		}
	}
	return t.Avoided.checkTransactions(frame.Trace.Slot, b.Transactions)
}

// involves has the words by which builders know this refusal at other relays.
func involves(address Address, how string) error {
	return auction.Refuse(ListedAddress, "the slot's proposer filters blocks, and blacklisted address %s %s", address, how)
}

// checkAccesses finds what calls between contracts do. An access list that hides any of it makes its block invalid.
func (l *AddressList) checkAccesses(b *submission.Body) error {
	accounts, err := rlp.NewListIterator(b.AccessList.Bytes())
	for err == nil && accounts.Next() {
		if named := addressIn(accounts.Value()); len(named) == len(Address{}) && l.has[Address(named)] {
			var account bal.AccountAccess
			if err = rlp.DecodeBytes(accounts.Value(), &account); err == nil && changedByTransaction(&account, len(b.Transactions)) {
				return involves(Address(named), "is changed by a transaction, as the access list shows")
			}
		}
		err = cmp.Or(err, accounts.Err())
	}
	if err != nil {
		return auction.Refuse(auction.BadPayload, "the access list is malformed: %v", err)
	}
	return nil
}

// changedByTransaction leaves out withdrawals and system calls, which no builder can avoid.
func changedByTransaction(account *bal.AccountAccess, transactions int) (changed bool) {
	note := func(index uint32) { changed = changed || 1 <= index && int(index) <= transactions }
	for _, change := range account.BalanceChanges {
		note(change.BlockAccessIndex)
	}
	for _, change := range account.NonceChanges {
		note(change.BlockAccessIndex)
	}
	for _, change := range account.CodeChanges {
		note(change.BlockAccessIndex)
	}
	for _, slot := range account.StorageChanges {
		for _, change := range slot.SlotChanges {
			note(change.BlockAccessIndex)
		}
	}
	return changed
}

// checkTransactions recalls what it can, and spreads the rest over the cores.
func (l *AddressList) checkTransactions(slot auction.Slot, transactions []payload.Piece) (int, error) {
	var recovered atomic.Int64
	var group errgroup.Group
	group.SetLimit(cores.Count())
	listed := make([]func() *Address, len(transactions))
	for i, transaction := range transactions {
		var known bool
		if listed[i], known = l.parties.get(transaction.Name); !known {
			listed[i] = l.parties.putFirst(transaction.Name, l.examination(transaction.Data, &recovered), slot)
			group.Go(guard.Func(func() error { listed[i](); return nil }))
		}
	}
	if err := group.Wait(); err != nil {
		return int(recovered.Load()), err
	}
	for i := range listed {
		if party := listed[i](); party != nil {
			return int(recovered.Load()), involves(*party, fmt.Sprint("is a party to transaction ", i))
		}
	}
	return int(recovered.Load()), nil
}

func (l *AddressList) examination(transaction []byte, recovered *atomic.Int64) func() *Address {
	return sync.OnceValue(func() *Address {
		parties, signatures := partiesTo(transaction)
		recovered.Add(int64(signatures))
		if at := slices.IndexFunc(parties, func(a Address) bool { return l.has[a] }); at >= 0 {
			return new(parties[at])
		}
		return nil
	})
}

// partiesTo returns a transaction's sender and recipient, and both sides of each delegation in it. A bad signature is nobody's.
func partiesTo(encoded []byte) (parties []Address, signatures int) {
	if frames, err := frametx.Decode(encoded); err == nil { // which names its sender
		for _, party := range frames.Parties() {
			parties = append(parties, Address(party))
		}
		return parties, 0
	}
	var transaction types.Transaction
	if transaction.UnmarshalBinary(encoded) != nil {
		return nil, 0 // Summarise refuses its block
	}
	sender, err := senderOf(&transaction)
	if err == nil {
		parties = append(parties, Address(sender))
	}
	if to := transaction.To(); to != nil {
		parties = append(parties, Address(*to))
	} else if err == nil {
		parties = append(parties, Address(crypto.CreateAddress(sender, transaction.Nonce())))
	}
	delegations := transaction.SetCodeAuthorizations()
	for _, delegation := range delegations {
		if authority, err := delegation.Authority(); err == nil {
			parties = append(parties, Address(authority), Address(delegation.Address))
		}
	}
	return parties, 1 + len(delegations)
}
