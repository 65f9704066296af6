package beacon

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// StateTimeout is for a whole beacon state, which has hundreds of megabytes.
	StateTimeout = 2 * time.Minute
	// The SSZ of Heze's state. Its first offset follows five small fields and two vectors of roots, and gives
	// the length of its fixed part. That part ends with the offset of the last field, the builders' keys.
	stateHeadSize, offsetSize = 8 + 32 + 8 + 16 + 112, 4
	pqEntrySize               = 48 + 40 + 8
)

// PQRegistration is what the head state says of a builder's post-quantum key.
type PQRegistration struct {
	// Key is nil if the builder has registered none.
	Key *xmss.PublicKey
	// Costly is set if the node had to send its whole state.
	Costly bool
}

// PQRegistration fails until the head is in Heze. It reads the whole state of a node that has no call for this.
func (c *Client) PQRegistration(ctx context.Context, builder auction.PublicKey) (found PQRegistration, err error) {
	c.mu.Lock()
	best := ranked(c.feeds)
	c.mu.Unlock()
	for _, f := range best { // one at a time, since a state is too large to ask for twice
		found, failed := f.node.pqRegistration(ctx, c.network.GenesisValidatorsRoot, builder)
		if failed == nil && found.Key == nil {
			failed = c.checkAbsence(ctx, f.node)
		}
		if failed == nil {
			return found, nil
		}
		err = errors.Join(err, fmt.Errorf("%s: %w", f.node.name, failed))
	}
	return found, err
}

func (n *node) pqRegistration(ctx context.Context, chain auction.Hash, builder auction.PublicKey) (found PQRegistration, err error) {
	if err := n.checkSynced(ctx); err != nil {
		return found, err
	}
	var entries []struct {
		Builder phase0.BLSPubKey `json:"builder_pubkey"`
		Key     xmss.PublicKey   `json:"pq_data"`
	}
	if err = n.get(ctx, "/eth/v1/beacon/states/head/builder_pq_registrations", &entries); lacksCall(err) {
		found.Key, err = n.pqKeyInState(ctx, chain, builder)
		found.Costly = true
	}
	for _, entry := range entries {
		if auction.PublicKey(entry.Builder) == builder {
			found.Key = &entry.Key
		}
	}
	return found, err
}

func (n *node) pqKeyInState(ctx context.Context, chain auction.Hash, builder auction.PublicKey) (*xmss.PublicKey, error) {
	spec := struct {
		Roots number `json:"SLOTS_PER_HISTORICAL_ROOT"`
	}{8192}
	if err := n.get(ctx, "/eth/v1/config/spec", &spec); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, StateTimeout)
	defer cancel()
	const path = "/eth/v2/debug/beacon/states/head"
	response, err := n.respond(ctx, n.http, http.MethodGet, path, http.Header{"Accept": {sszType}}, nil)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	defer response.Body.Close()
	if fork := response.Header.Get("Eth-Consensus-Version"); fork != "heze" {
		return nil, fmt.Errorf("its head state is of the fork %q, and only Heze's has post-quantum keys", fork)
	}
	key, err := findPQKey(response.Body, int64(uint32(spec.Roots)), chain, builder) //nolint:gosec // a wrong count fails as a wrong offset
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

// findPQKey reads a state as a stream, and keeps only its last field.
func findPQKey(state io.Reader, roots int64, chain auction.Hash, builder auction.PublicKey) (*xmss.PublicKey, error) {
	var read int64
	var err error
	at := func(position, size int64) []byte {
		field := make([]byte, size)
		if err == nil && position < read {
			err = errors.New("its offsets are not those of Heze's state")
		}
		if err == nil {
			_, err = io.CopyN(io.Discard, state, position-read)
		}
		if err == nil {
			_, err = io.ReadFull(state, field)
		}
		read = position + size
		return field
	}
	offsetAt := func(position int64) int64 { return int64(binary.LittleEndian.Uint32(at(position, offsetSize))) }
	if root := at(8, 32); err == nil && auction.Hash(root) != chain {
		return nil, errOtherChain
	}
	if at(offsetAt(offsetAt(stateHeadSize+2*32*roots)-offsetSize), 0); err != nil {
		return nil, err
	}
	entries, err := io.ReadAll(io.LimitReader(state, maxReplySize))
	if err != nil {
		return nil, err
	} else if len(entries)%pqEntrySize != 0 { // maxReplySize is no multiple of it either
		return nil, errors.New("its last field is not a list of builders' keys")
	}
	for entry := range slices.Chunk(entries, pqEntrySize) {
		if key, ours := bytes.CutPrefix(entry, builder[:]); ours {
			return new(xmss.PublicKey(key)), nil
		}
	}
	return nil, nil //nolint:nilnil // no key is an answer
}
