package ethtest

import (
	"bytes"
	"encoding"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/crypto/sha3"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// accessList is a well-formed block access list that names accounts and changes none. Lists of
// one size differ only in their last account, so that a load can hash thousands a second.
// To a relay, which takes a list as one piece, each is wholly new.
type accessList struct {
	*accessListStart
	end []byte
}

type accessListStart struct {
	encoded []byte
	// keccak is the hash's state after encoded.
	keccak []byte
}

var accessListStarts sync.Map // of func() *accessListStart, by size

// account has five empty lists: of storage changes, storage reads, and balance, nonce and code changes.
func account(address common.Address) rlp.RawValue {
	var none []uint
	return must(rlp.EncodeToBytes([]any{address, none, none, none, none, none}))
}

func newAccessList(size int, seed auction.Hash) *accessList {
	start, _ := accessListStarts.LoadOrStore(size, sync.OnceValue(func() *accessListStart { return newAccessListStart(size) }))
	seed[0] = 0xff // accounts are in order
	return &accessList{start.(func() *accessListStart)(), account(common.Address(seed[:]))}
}

func newAccessListStart(size int) *accessListStart {
	last, noise := account(common.Address{}), random("access list", 0)
	accounts := make([]rlp.RawValue, size/len(last))
	for i := range accounts {
		var address common.Address
		_, _ = noise.Read(address[:]) // never fails
		address[0] %= 0xff
		accounts[i] = account(address)
	}
	slices.SortFunc(accounts, func(a, b rlp.RawValue) int { return bytes.Compare(a, b) })
	encoded := bytes.TrimSuffix(must(rlp.EncodeToBytes(append(accounts, last))), last)
	keccak := sha3.NewLegacyKeccak256()
	keccak.Write(encoded)
	return &accessListStart{encoded, must(keccak.(encoding.BinaryMarshaler).MarshalBinary())}
}

func (l *accessList) bytes() []byte { return slices.Concat(l.encoded, l.end) }

func (l *accessList) hash() auction.Hash {
	keccak := sha3.NewLegacyKeccak256()
	_ = keccak.(encoding.BinaryUnmarshaler).UnmarshalBinary(l.keccak) // it is the hash's own state
	keccak.Write(l.end)
	return auction.Hash(keccak.Sum(nil))
}
