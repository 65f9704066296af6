package preferences

import (
	"bytes"
	"context"
	"crypto/sha512"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Trace is a member's command. It is a record, so even a relay that was down logs it once it catches up.
type Trace struct {
	Member  string    `json:"member"`
	At      time.Time `json:"at"`
	Command string    `json:"command"`
	Detail  string    `json:"detail"`
}

// TokenTrace describes a Grant.
func TokenTrace(member string, at time.Time, validators []auction.PublicKey, digest auction.Hash) Trace {
	command := "terms issue"
	if digest == (auction.Hash{}) {
		command = "terms revoke"
	}
	return Trace{member, at, command, "validators: " + abridged(validators)}
}

// ListTrace describes a SetAddresses.
func ListTrace(member string, at time.Time, before, after *eth.AddressList) Trace {
	onlyIn := func(a, b *eth.AddressList) string {
		return abridged(slices.DeleteFunc(slices.Clone(a.All), func(address eth.Address) bool {
			_, found := slices.BinarySearchFunc(b.All, address, func(x, y eth.Address) int { return bytes.Compare(x[:], y[:]) })
			return found
		}))
	}
	return Trace{member, at, "terms addresses", fmt.Sprintf("removed: %s, added: %s", onlyIn(before, after), onlyIn(after, before))}
}

// abridged counts some keys or addresses, and gives enough of each to search for it.
func abridged[T fmt.Stringer](all []T) string {
	starts := make([]string, len(all))
	for i, one := range all {
		starts[i] = one.String()[:len("0x12345678")]
	}
	return fmt.Sprintf("%d [%s]", len(all), strings.Join(starts, " "))
}

// Leave stores a trace on a quorum. It comes before its change, since one that fails may still take effect.
func (t *Table) Leave(ctx context.Context, left Trace) error {
	record, err := left.record()
	if err != nil {
		return err
	}
	return t.put(ctx, record)
}

func (left Trace) record() ([]byte, error) {
	if left.At.IsZero() {
		return nil, errNoClock
	}
	value, err := json.Marshal(left)
	return newDated(datedKey(trace, sha512.Sum384(value)), millis(left.At), value), err
}

// logTrace logs no warning, as a run of those is thinned out.
func (t *Table) logTrace(_ *pebble.Batch, before, after []byte) error {
	var left Trace
	if before == nil && kindOf(after) == trace && json.Unmarshal(valueOf(after), &left) == nil {
		t.logger.Info("a member gave a command", "member", left.Member, "at", left.At, "command", left.Command, "detail", left.Detail)
	}
	return nil
}
