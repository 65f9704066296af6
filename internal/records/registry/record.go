package registry

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/choice"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// A record is a signed registration in SSZ, and then the state of the choice among those with its timestamp:
//
//	the mark     it is chosen (from format 2 on)
//	two ballots  the choice is under way (from format 3 on)
//	nothing      an earlier format stored it, and may have confirmed it. It counts as the earliest offer
const (
	format          = 3
	timestampOffset = 28
	validatorOffset = 36
	mark            = 1
)

func marked(r eth.Registration, dst []byte) []byte { return append(r.Append(dst), mark) }

func isMarked(record []byte) bool { return len(record) == eth.RegistrationSize+1 }

func stateOf(record []byte) choice.State {
	switch {
	case isMarked(record):
		return choice.Chosen(record[:eth.RegistrationSize])
	case len(record) == eth.RegistrationSize:
		return choice.Offer(record, 0)
	}
	return choice.Decode(record)
}

func recordOf(state choice.State) []byte {
	if state.IsChosen() {
		return append(slices.Clip(state.Value), mark)
	}
	return state.Append(nil)
}

// placeOf returns the place of a state's validator and timestamp. A later timestamp supersedes it.
func placeOf(state choice.State) *replicated.Place {
	return &replicated.Place{State: state, Record: recordOf, Find: func(record []byte) (choice.State, bool) {
		return stateOf(record), timestampOf(record) == timestampOf(state.Value)
	}}
}

// parse reads a record, and fails for nil.
func parse(record []byte) (eth.Registration, error) {
	return eth.ParseRegistration(record[:min(len(record), eth.RegistrationSize)])
}

func timestampOf(record []byte) uint64 { return binary.LittleEndian.Uint64(record[timestampOffset:]) }

// keyOf returns the validator's key, which ends in the low bits of a coordinate.
func keyOf(record []byte) (key []byte, ok bool) {
	if rest := len(record) - eth.RegistrationSize; rest != 0 && rest != choice.BallotsSize && !isMarked(record) {
		return nil, false
	}
	return record[validatorOffset:][:len(auction.PublicKey{})], true
}

// newer is the merge rule: the later timestamp wins, and with one timestamp the choice's states merge.
func newer(a, b []byte) []byte {
	switch order := cmp.Compare(timestampOf(a), timestampOf(b)); {
	case order > 0 || bytes.Equal(a, b):
		return a
	case order < 0:
		return b
	}
	merged := stateOf(a).Merge(stateOf(b))
	if record := recordOf(merged); !bytes.Equal(record, recordOf(stateOf(merged.Value))) {
		return record
	}
	return merged.Value // each state has one encoding, or copies would never be alike
}
