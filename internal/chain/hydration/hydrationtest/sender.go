// Package hydrationtest dehydrates submissions as a builder does, for tests and the lab.
package hydrationtest

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tollgate-relay/tollgate/internal/chain/bls"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Sender remembers what it has sent. The zero value has sent nothing, and speaks as to helix. It panics on a malformed payload.
type Sender struct {
	// UltraSound adds tx_root from Gloas on, and quotes keys in JSON.
	UltraSound bool

	sent map[[2]uint64]bool
}

// isNew notes an item as sent.
func (s *Sender) isNew(kind hydration.Kind, item []byte) (key uint64, isNew bool) {
	if s.sent == nil {
		s.sent = map[[2]uint64]bool{}
	}
	key = kind.Key(item)
	name := [2]uint64{uint64(kind), key}
	isNew, s.sent[name] = !s.sent[name] || key == 0, true
	return key, isNew
}

// keyed is a list in which zero stands for the next new item.
type keyed struct {
	all, fresh [][]byte
	keys       []uint64
}

func (s *Sender) key(kind hydration.Kind, items [][]byte) keyed {
	k := keyed{all: items}
	for _, item := range items {
		key, isNew := s.isNew(kind, item)
		if isNew {
			key, k.fresh = 0, append(k.fresh, item)
		}
		k.keys = append(k.keys, key)
	}
	return k
}

func (k keyed) packedKeys() []byte { return must(binary.Append(nil, binary.LittleEndian, k.keys)) }

// inline has each item or its key.
func (k keyed) inline() [][]byte {
	items := slices.Clone(k.all)
	for i, key := range k.keys {
		if key != 0 {
			items[i] = binary.LittleEndian.AppendUint64(nil, key)
		}
	}
	return items
}

func (s *Sender) split(fork eth.Fork, p payload.Payload) (b *submission.Body, transactions, blobs, accounts keyed) {
	b = must(submission.Sort(fork, p))
	if fork >= eth.Gloas {
		accounts = s.key(hydration.Account, must(rlp.SplitListValues(b.AccessList.Bytes())))
	}
	return b, s.key(hydration.Transaction, dataOf(b.Transactions)), s.key(hydration.Blob, dataOf(b.Blobs)), accounts
}

// SSZ dehydrates a payload, which from Gloas on must be in the common layout.
func (s *Sender) SSZ(fork eth.Fork, v hydration.Version, p payload.Payload) []byte {
	b, transactions, blobs, accounts := s.split(fork, p)
	commitments, _, _ := submission.BlobColumns(b.Blobs)
	sentTransactions, blobNames := transactions.inline(), commitments.Bytes()
	var tail []field
	if fork < eth.Gloas || s.UltraSound {
		tail = append(tail, variable([]byte{0})) // no tx_root
	}
	if v == hydration.V2 {
		withdrawals := s.key(hydration.Withdrawals, [][]byte{b.Frame.Withdrawals})
		sentTransactions, blobNames, b.Frame.Withdrawals = transactions.fresh, blobs.packedKeys(), slices.Concat(withdrawals.fresh...)
		tail = append(tail, variable(transactions.packedKeys()), field{fixed: withdrawals.packedKeys()})
	}
	b.Transactions, b.AccessList = nil, submission.Container(submission.Rope{accounts.packedKeys()}, list(accounts.fresh))
	for _, transaction := range sentTransactions {
		b.Transactions = append(b.Transactions, payload.Piece{Data: transaction})
	}
	var newBlobs [][]byte
	for _, item := range blobs.fresh {
		blob := submission.BlobPiece(item)
		newBlobs = append(newBlobs, container(variable(blob.Proofs()), field{fixed: blob.Commitment()}, field{fixed: blob.Blob()}))
	}
	prefix := b.Frame.Whole[:submission.PrefixSizeOf(b.Frame.Whole)]
	signatureAt := len(prefix) - bls.SignatureSize
	return container(append([]field{
		{fixed: prefix[:signatureAt-3*offsetSize]}, variable(b.Execution()...), variable(submission.Container(submission.Rope{blobNames}, list(newBlobs))...),
		variable(b.Frame.Requests), {fixed: prefix[signatureAt:]},
	}, tail...)...)
}

// JSON is SSZ for the JSON form of V1.
func (s *Sender) JSON(fork eth.Fork, p payload.Payload) []byte {
	type object = map[string]any
	b, transactions, blobs, accounts := s.split(fork, p)
	var whole object
	if err := json.Unmarshal(must(eth.FrameJSON(fork, b)), &whole); err != nil {
		panic(err)
	}
	execution, _ := whole["execution_payload"].(object)
	execution["transactions"] = inHex(transactions.inline())
	if fork >= eth.Gloas {
		keys := make([]any, len(accounts.keys))
		for i, key := range accounts.keys {
			if keys[i] = key; s.UltraSound {
				keys[i] = strconv.FormatUint(key, 10)
			}
		}
		execution["block_access_list"] = object{"refs": keys, "new_items": inHex(accounts.fresh)}
	}
	newBlobs := []object{}
	for _, item := range blobs.fresh {
		blob := submission.BlobPiece(item)
		proofs := slices.Collect(slices.Chunk(blob.Proofs(), submission.PointSize))
		newBlobs = append(newBlobs, object{"proof": inHex(proofs), "commitment": hexutil.Bytes(blob.Commitment()), "blob": hexutil.Bytes(blob.Blob())})
	}
	commitments, _, _ := submission.BlobColumns(b.Blobs)
	whole["blobs_bundle"] = object{"commitments": inHex(commitments), "new_items": newBlobs}
	return must(json.Marshal(whole))
}

func inHex(items [][]byte) []hexutil.Bytes {
	converted := make([]hexutil.Bytes, len(items))
	for i, item := range items {
		converted[i] = item
	}
	return converted
}

func dataOf(pieces []payload.Piece) (data [][]byte) {
	for _, piece := range pieces {
		data = append(data, piece.Data)
	}
	return data
}

const offsetSize = 4

// field is one of an SSZ container's. It varies in size unless it has fixed bytes.
type field struct {
	fixed   []byte
	varying submission.Rope
}

func variable(parts ...[]byte) field { return field{varying: parts} }

func container(fields ...field) []byte {
	var head []byte
	var tail submission.Rope
	offset := 0
	for _, f := range fields {
		offset += max(len(f.fixed), offsetSize)
	}
	for _, f := range fields {
		if head = append(head, f.fixed...); f.fixed == nil {
			head = binary.LittleEndian.AppendUint32(head, uint32(offset)) //nolint:gosec // a payload's size
			tail, offset = append(tail, f.varying...), offset+f.varying.Size()
		}
	}
	return append(submission.Rope{head}, tail...).Bytes()
}

func list(items [][]byte) submission.Rope {
	ropes := make([]submission.Rope, len(items))
	for i := range items {
		ropes[i] = items[i : i+1]
	}
	return submission.Container(ropes...)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
