package stakebook

import (
	"bytes"
	"context"
	"crypto/sha256"
	"path/filepath"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/records/choice"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// An adopted policy's record is its key and then a choice.State, so it is longer than the book's.
const (
	policyPrefix  = "policy"
	policyKeySize = len(policyPrefix) + sha256.Size
)

// policyKey names the network, since a folder keeps its tables when that is founded again.
func policyKey(network string) []byte {
	sum := sha256.Sum256([]byte(network))
	return append([]byte(policyPrefix), sum[:]...)
}

func isPolicy(record []byte) bool {
	return len(record) >= policyKeySize+choice.BallotsSize && bytes.HasPrefix(record, []byte(policyPrefix))
}

func stateOf(record []byte) choice.State { return choice.Decode(record[policyKeySize:]) }

func policyRecord(key []byte, state choice.State) []byte {
	return state.Append(slices.Clone(key[:policyKeySize]))
}

func (t *Table) heedPolicy(record []byte) (key []byte) {
	key = record[:policyKeySize:policyKeySize]
	if state := stateOf(record); state.IsChosen() && bytes.Equal(key, t.policyKey) {
		t.adopted(string(state.Value))
	} else if bytes.Equal(key, noteKey(state.Value)) {
		t.heedNote(state.Value)
	}
	return key
}

// ConfirmPolicy learns of any policy that a quorum has adopted.
func (t *Table) ConfirmPolicy(ctx context.Context) error {
	return t.Confirm(ctx, [][]byte{t.policyKey}, 0)
}

// AdoptPolicy returns once the network has a policy for good, which may be a rival's.
func (t *Table) AdoptPolicy(ctx context.Context, text string) error {
	return t.Choose(ctx, []*replicated.Place{{
		State:  choice.Offer([]byte(text), time.Now().UnixNano()),
		Record: func(state choice.State) []byte { return policyRecord(t.policyKey, state) },
		Find:   func(record []byte) (choice.State, bool) { return stateOf(record), true },
	}})
}

// Folder is the table's place in a data folder.
const Folder = "stake"

// AdoptedIn returns the policy that a stopped relay knew a network to have adopted, or nil.
func AdoptedIn(dataDir, network string) *string {
	record, err := replicated.Peek(filepath.Join(dataDir, Folder), policyKey(network))
	if err != nil || !isPolicy(record) {
		return nil
	} else if state := stateOf(record); state.IsChosen() {
		return new(string(state.Value))
	}
	return nil
}
