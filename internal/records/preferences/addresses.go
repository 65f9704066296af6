package preferences

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// NoAddressList refuses to filter blocks while the operators have set no list.
const NoAddressList auction.Code = "no_address_list"

const (
	// MaxAddresses bounds the list.
	MaxAddresses = 10_000
	// recentLists is how many lists are kept in memory, which is enough for one in each auction, and for two that are joined.
	recentLists = 8
	// listCost is what sorting and indexing the longest list takes of a core.
	listCost = 5 * time.Millisecond
)

// Each edition of the list is named by its digest, and never changes. So a slot's terms need only that name.
var currentListKey = datedKey(currentList, auction.PublicKey{})

var errNoList = auction.Refuse(NoAddressList, "this network's operators have set no list of addresses, so it cannot filter blocks")

func editionKey(digest auction.Hash) []byte {
	var name auction.PublicKey
	copy(name[keySize-len(digest):], digest[:])
	return datedKey(edition, name)
}

// SetAddresses replaces the list for the slots whose terms are yet to be fixed. It returns how many distinct addresses that has.
func (t *Table) SetAddresses(ctx context.Context, addresses []eth.Address, now time.Time) (int, error) {
	all := eth.NewAddressList(addresses).All
	if len(all) == 0 || len(all) > MaxAddresses {
		return 0, auction.Refuse(auction.Malformed, "the list has %d addresses, and must have 1 to %d", len(all), MaxAddresses)
	}
	digest, err := t.putEdition(ctx, all)
	if err != nil {
		return 0, err
	}
	current, err := t.lookUp(ctx, currentListKey)
	if err != nil {
		return 0, err
	}
	inherited := inheritedIn(current)
	return len(all), t.replace(ctx, [][]byte{currentListKey}, now, append(digest[:], inherited[:]...))
}

// putEdition has a quorum store an edition, which must come before anything names it.
func (t *Table) putEdition(ctx context.Context, all []eth.Address) (auction.Hash, error) {
	var value []byte
	for _, address := range all {
		value = append(value, address[:]...)
	}
	digest := auction.Hash(sha256.Sum256(value))
	return digest, t.put(ctx, newDated(editionKey(digest), 0, value))
}

// inheritedIn names the last edition that a release up to v0.6.1 set, or is zero. Their signed filters name none of their own.
func inheritedIn(current []byte) (digest auction.Hash) {
	value := valueOf(current)
	copy(digest[:], value[max(len(value)-len(digest), 0):])
	return digest
}

// avoidedBy returns the addresses that a validator's filter avoids, given a quorum's stampKeys. Those are the newest list and, so
// that no member can hollow out a signed filter, the one for which it was signed. The digest is zero if the two make a new edition.
func (t *Table) avoidedBy(ctx context.Context, validator auction.PublicKey, held map[string][]byte, pay payer) (*eth.AddressList, auction.Hash, error) {
	// Only a read that begins now is sure to find the list that the terms required.
	current, err := t.lookUp(ctx, currentListKey)
	if current == nil {
		return nil, auction.Hash{}, cmp.Or[error](err, errNoList)
	}
	standing, kept := held[string(datedKey(standingTerms, validator))], auction.Hash{}
	if _, named := termsIn(standing); len(named) > 0 {
		copy(kept[:], named)
	} else if bytes.Equal(valueOf(standing), valueOf(stampOf(validator, held))) {
		kept = inheritedIn(current)
	}
	newest := digestIn(current)
	list, err := t.edition(ctx, newest, pay)
	if err != nil || kept == (auction.Hash{}) || kept == newest {
		return list, newest, err
	}
	signedFor, err := t.edition(ctx, kept, pay)
	if err != nil {
		return nil, auction.Hash{}, err
	}
	both, err := t.list(ctx, listName{newest, kept}, pay, func() ([]eth.Address, error) { return slices.Concat(list.All, signedFor.All), nil })
	return both, auction.Hash{}, err
}

// AvoidedBy returns the addresses that a validator's filter avoids, as a quorum has them. It is empty if there is no filter.
func (t *Table) AvoidedBy(ctx context.Context, validator auction.PublicKey) (*eth.AddressList, error) {
	held := map[string][]byte{}
	for _, key := range stampKeys(validator) {
		record, err := t.lookUp(ctx, key)
		if err != nil {
			return nil, err
		}
		held[string(key)] = record
	}
	if terms, _ := eth.DecodeTerms(valueOf(held[string(datedKey(standingTerms, validator))])); !terms.Filtered {
		return eth.NewAddressList(nil), nil
	}
	list, _, err := t.avoidedBy(ctx, validator, held, web.Spend)
	return list, err
}

// requireList fails unless every later read by a quorum will find a list.
func (t *Table) requireList(ctx context.Context) error {
	if held := t.held(currentListKey); held != nil {
		return t.put(ctx, held)
	}
	current, err := t.lookUp(ctx, currentListKey)
	if err != nil {
		return err
	} else if current == nil {
		return errNoList
	}
	return t.put(ctx, current)
}

// Addresses returns the newest list, as a quorum has it. It is empty if the operators have set none.
func (t *Table) Addresses(ctx context.Context) (*eth.AddressList, error) {
	current, err := t.lookUp(ctx, currentListKey)
	if current == nil {
		return eth.NewAddressList(nil), err
	}
	return t.edition(ctx, digestIn(current), web.Spend)
}

func digestIn(current []byte) (digest auction.Hash) {
	copy(digest[:], valueOf(current))
	return digest
}

func (t *Table) edition(ctx context.Context, digest auction.Hash, pay payer) (*eth.AddressList, error) {
	return t.list(ctx, listName{digest}, pay, func() (addresses []eth.Address, err error) {
		record := t.held(editionKey(digest))
		if record == nil {
			record, err = t.lookUp(ctx, editionKey(digest))
		}
		if err != nil || sha256.Sum256(valueOf(record)) != digest {
			return nil, auction.Refuse(auction.Unavailable, "this relay cannot get the list of addresses from a quorum")
		}
		for address := range slices.Chunk(valueOf(record), len(eth.Address{})) {
			addresses = append(addresses, eth.Address(address))
		}
		return addresses, nil
	})
}

// listName has the digest of an edition, or those of two that are joined.
type listName [2]auction.Hash

// payer waits until whoever asked may have so much of a core.
type payer func(context.Context, time.Duration) error

// unpaid is for an auction's own list, which must wait behind no reader.
func unpaid(context.Context, time.Duration) error { return nil }

// list builds one that is not in memory, once that is paid for.
func (t *Table) list(ctx context.Context, name listName, pay payer, read func() ([]eth.Address, error)) (*eth.AddressList, error) {
	if list, found := t.lists.Get(name); found {
		return list, nil
	}
	if err := pay(ctx, listCost); err != nil {
		return nil, err
	}
	if list, found := t.lists.Get(name); found { // by a reader that was ahead
		return list, nil
	}
	addresses, err := read()
	if err != nil {
		return nil, err
	}
	list := eth.NewAddressList(addresses)
	t.lists.Add(name, list)
	return list, nil
}
