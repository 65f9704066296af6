package hydration

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/bls"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
)

// A dehydrated submission starts as its fork's does, from Gloas on in the common layout. After the signature come:
//
//	tx_root          an offset, which helix leaves out in Gloas. It is ignored, since relays work the root out
//	tx_refs          an offset, in V2
//	withdrawals_ref  a key, in V2

const (
	offsetSize = 4
	// blobItemSize is the fixed part of a new blob: the offset of its proofs, its commitment and its data.
	blobItemSize = offsetSize + submission.PointSize + 131072
)

var errTruncated = errors.New("it is truncated")

// ParseSSZ reads a dehydrated submission.
func ParseSSZ(fork eth.Fork, v Version, body []byte) (*Bid, error) {
	b, err := parseSSZ(fork, v, body)
	if err != nil {
		return nil, submission.Malformed(fmt.Sprintf("dehydrated %s submission (v%d)", fork, v), err)
	}
	return b, nil
}

func parseSSZ(fork eth.Fork, v Version, body []byte) (*Bid, error) {
	prefix := submission.PrefixSize
	if fork >= eth.Gloas {
		prefix = submission.CommonPrefixSize
	}
	fields, withdrawalsKey, err := cutOuter(v, body, prefix)
	if err != nil {
		return nil, err
	}
	signed, err := submission.SignedIn(body[:prefix])
	if err != nil {
		return nil, err
	}
	sections, err := submission.SectionsOf(fork, signed, fields[0], fields[2])
	if err != nil {
		return nil, err
	}
	b, err := newBid(fork, sections.Frame(), withdrawalsKey)
	if err != nil {
		return nil, err
	}
	return b, cmp.Or(b.readTransactions(v, sections.Transactions, fields[len(fields)-1]), b.readBlobs(v, fields[1]), b.readAccounts(sections.AccessList))
}

// cutOuter returns the variable fields: the execution payload, the blobs and the requests, and in V2 tx_refs last.
func cutOuter(v Version, body []byte, size int) (fields [][]byte, withdrawalsKey uint64, err error) {
	if len(body) < size {
		return nil, 0, errTruncated
	}
	first := size - bls.SignatureSize - 3*offsetSize
	offsetsAt, tail := []int{first, first + offsetSize, first + 2*offsetSize}, 0
	if v == V2 {
		tail = offsetSize + keySize
	}
	if hasRoot := int(order.Uint32(body[first:])) == size+offsetSize+tail; hasRoot {
		offsetsAt, size = append(offsetsAt, size), size+offsetSize
	}
	if v == V2 {
		offsetsAt = append(offsetsAt, size)
	}
	if fields, err = submission.CutFields(body, size+tail, offsetsAt...); err == nil && v == V2 {
		withdrawalsKey = order.Uint64(body[size+offsetSize:])
	}
	return fields, withdrawalsKey, err
}

func (b *Bid) readTransactions(v Version, encoded, keys []byte) error {
	transactions, err := cutList(encoded)
	for _, transaction := range transactions {
		b.addTransaction(v, transaction)
	}
	if err == nil && v == V2 {
		err = b.lists[Transaction].readKeys(keys)
	}
	return err
}

func (b *Bid) readBlobs(v Version, bundle []byte) error {
	names, items, err := cutKeyed(bundle)
	for _, item := range items {
		proofs, err := submission.CutFields(item, blobItemSize, 0)
		if err != nil {
			return err
		}
		if err := b.addBlob(item[offsetSize:][:submission.PointSize], proofs[0], item[offsetSize+submission.PointSize:blobItemSize]); err != nil {
			return err
		}
	}
	if v == V2 {
		return cmp.Or(err, b.lists[Blob].readKeys(names))
	}
	for commitment := range slices.Chunk(names, submission.PointSize) {
		err = cmp.Or(err, b.addCommitment(commitment))
	}
	return err
}

func (b *Bid) readAccounts(accessList []byte) error {
	if b.fork < eth.Gloas {
		return nil
	}
	keys, accounts, err := cutKeyed(accessList)
	for _, account := range accounts {
		b.addAccount(account)
	}
	return cmp.Or(err, b.lists[Account].readKeys(keys))
}

func (l *list) readKeys(encoded []byte) error {
	switch {
	case len(encoded)%keySize != 0:
		return errTruncated
	case len(encoded)/keySize > maxItems:
		return errTooManyItems
	}
	for key := range slices.Chunk(encoded, keySize) {
		l.keys = append(l.keys, order.Uint64(key))
	}
	return nil
}

// cutKeyed reads a container of names and new items.
func cutKeyed(encoded []byte) (names []byte, items [][]byte, err error) {
	fields, err := submission.CutFields(encoded, 2*offsetSize, 0, offsetSize)
	if err != nil {
		return nil, nil, err
	}
	items, err = cutList(fields[1])
	return fields[0], items, err
}

// cutList reads a list whose items vary in size.
func cutList(encoded []byte) ([][]byte, error) {
	count := 0
	if len(encoded) >= offsetSize {
		count = min(int(order.Uint32(encoded)), len(encoded)) / offsetSize
	}
	if count > maxItems {
		return nil, errTooManyItems
	}
	return submission.CutItems(encoded, count)
}
