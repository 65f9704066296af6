package preferences

import (
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// NoAddressList refuses to filter blocks while the operators have set no list.
const NoAddressList auction.Code = "no_address_list"

const (
	// MaxAddresses bounds the list.
	MaxAddresses = 10_000
	// recentLists is how many editions are kept in memory, which is enough for one in each auction.
	recentLists = 6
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
	var value []byte
	for _, address := range all {
		value = append(value, address[:]...)
	}
	digest := auction.Hash(sha256.Sum256(value))
	// A quorum has an edition before anything names it.
	if err := t.put(ctx, newDated(editionKey(digest), 0, value)); err != nil {
		return 0, err
	}
	return len(all), t.replace(ctx, [][]byte{currentListKey}, now, digest[:])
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
	return t.edition(ctx, digestIn(current))
}

func digestIn(current []byte) (digest auction.Hash) {
	copy(digest[:], valueOf(current))
	return digest
}

func (t *Table) edition(ctx context.Context, digest auction.Hash) (list *eth.AddressList, err error) {
	if list, found := t.lists.Get(digest); found {
		return list, nil
	}
	record := t.held(editionKey(digest))
	if record == nil {
		record, err = t.lookUp(ctx, editionKey(digest))
	}
	if err != nil || sha256.Sum256(valueOf(record)) != digest {
		return nil, auction.Refuse(auction.Unavailable, "this relay cannot get the list of addresses from a quorum")
	}
	var addresses []eth.Address
	for address := range slices.Chunk(valueOf(record), len(eth.Address{})) {
		addresses = append(addresses, eth.Address(address))
	}
	list = eth.NewAddressList(addresses)
	t.lists.Add(digest, list)
	return list, nil
}
