package submission

import (
	"fmt"
	"iter"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Fork is a version of Ethereum's consensus rules. A fork keeps what earlier ones
// brought, so code asks whether one is at least Gloas, and never whether it is Gloas.
type Fork uint8

// The supported forks, numbered as on mainnet. Stored bids and bid streams carry these numbers.
const (
	Electra Fork = 5
	Fulu    Fork = 6
	Gloas   Fork = 7
	Heze    Fork = 8
	Izar    Fork = 9
)

// rules are what differs between forks. docs/dev/forks.md says how to add one.
type rules struct {
	// name is in the Eth-Consensus-Version header, and in upper case in a beacon node's spec.
	name          string
	proofsPerBlob int
	execution     layout
	requestLists  int
	// validation is the version of the simulator's method.
	validation int
	// consensusOnly is set if execution nodes have no fork at its time.
	consensusOnly bool
}

var forks = [...]rules{
	Electra: {name: "electra", proofsPerBlob: 1, execution: executionLayout, requestLists: 3, validation: 4},
	Fulu:    {name: "fulu", proofsPerBlob: 128, execution: executionLayout, requestLists: 3, validation: 5},
	Gloas:   {name: "gloas", proofsPerBlob: 128, execution: gloasLayout, requestLists: 5, validation: 6},
	Heze:    {name: "heze", proofsPerBlob: 128, execution: gloasLayout, requestLists: 7, validation: 6},
	Izar:    {name: "izar", proofsPerBlob: 128, execution: gloasLayout, requestLists: 9, validation: 6, consensusOnly: true},
}

// Newest is the last fork that this version serves.
const Newest = Fork(len(forks) - 1)

// Forks yields the supported forks, oldest first.
func Forks() iter.Seq[Fork] {
	return func(yield func(Fork) bool) {
		for f := Electra; f <= Newest; f++ {
			if !yield(f) {
				return
			}
		}
	}
}

// Known reports whether this version serves the fork.
func (f Fork) Known() bool { return f >= Electra && f <= Newest }

// rules gives an unknown number the nearest fork's, so that no input can cause a panic.
func (f Fork) rules() *rules { return &forks[min(max(f, Electra), Newest)] }

// ProofsPerBlob is the number of KZG proofs that come with each blob.
func (f Fork) ProofsPerBlob() int { return f.rules().proofsPerBlob }

// RequestLists is the number of types of execution request.
func (f Fork) RequestLists() int { return f.rules().requestLists }

// ValidationMethod is the JSON-RPC method with which a simulator runs the fork's blocks.
func (f Fork) ValidationMethod() string {
	return fmt.Sprint("flashbots_validateBuilderSubmissionV", f.rules().validation)
}

// ConsensusOnly reports whether the fork leaves execution nodes as they were.
func (f Fork) ConsensusOnly() bool { return f.rules().consensusOnly }

func (f Fork) executionLayout() layout { return f.rules().execution }

// String returns the name used in the Eth-Consensus-Version header.
func (f Fork) String() string {
	if !f.Known() {
		return fmt.Sprintf("fork(%d)", uint8(f))
	}
	return f.rules().name
}

// ParseFork reads a fork's name, in either case.
func ParseFork(name string) (Fork, error) {
	for fork := range Forks() {
		if strings.EqualFold(name, fork.String()) {
			return fork, nil
		}
	}
	return 0, auction.Refuse(auction.UnknownFork, "unsupported fork %.32q", name)
}

// MarshalText implements encoding.TextMarshaler.
func (f Fork) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *Fork) UnmarshalText(name []byte) (err error) {
	*f, err = ParseFork(string(name))
	return err
}
