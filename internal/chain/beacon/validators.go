package beacon

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	validatorsPath = "/eth/v1/beacon/states/head/validators"
	// A node that is too slow for keysPerRequest is asked for an eighth as many, down to fewestKeys.
	keysPerRequest, fewestKeys = 2048, 32
)

type validator struct {
	Index     number
	Status    string
	Validator struct {
		Key     anyKey `json:"pubkey"`
		Stake   number `json:"effective_balance"`
		Slashed bool
	}
}

// anyKey is a BLS key, or from Izar on a post-quantum one.
type anyKey auction.PublicKey

func (k *anyKey) UnmarshalText(text []byte) error {
	key, err := eth.ParseValidatorKey(string(text))
	*k = anyKey(key)
	return err
}

// idOf writes a key as a node takes it.
func idOf(key auction.PublicKey) string {
	if pq, ok := eth.AsPQ(key); ok {
		return pq.String()
	}
	return key.String()
}

// Validators reports, for each key, whether it is an active or pending validator's.
func (c *Client) Validators(ctx context.Context, keys []auction.PublicKey) ([]bool, error) {
	known := make([]bool, 0, len(keys))
	for some := range slices.Chunk(keys, keysPerRequest) {
		found, err := firstAnswer(ctx, c, func(n *node, ctx context.Context) (map[auction.PublicKey]bool, error) {
			found, err := n.activeOrPendingInTime(ctx, some)
			if err == nil && slices.ContainsFunc(some, func(key auction.PublicKey) bool { return !found[key] }) {
				err = c.checkAbsence(ctx, n)
			}
			return found, err
		})
		if err != nil {
			return nil, err
		}
		for _, key := range some {
			known = append(known, found[key])
		}
	}
	return known, nil
}

// activeOrPendingInTime asks about fewer keys at a time once a request has run out of time.
func (n *node) activeOrPendingInTime(ctx context.Context, keys []auction.PublicKey) (map[auction.PublicKey]bool, error) {
	all := make(map[auction.PublicKey]bool, len(keys))
	for most := len(keys); len(keys) > 0; {
		most = min(most, len(keys))
		started := time.Now()
		found, err := n.activeOrPending(ctx, keys[:most])
		switch {
		case err == nil:
			maps.Copy(all, found)
			keys = keys[most:]
		case time.Since(started) >= requestTimeout && most > fewestKeys && ctx.Err() == nil:
			most = max(most/8, fewestKeys)
		default:
			return nil, err
		}
	}
	return all, nil
}

// Indexes returns those of some keys that are or were validators', by their index.
func (c *Client) Indexes(ctx context.Context, keys []auction.PublicKey) (map[uint64]auction.PublicKey, error) {
	indexes := map[uint64]auction.PublicKey{}
	for some := range slices.Chunk(keys, keysPerRequest) {
		found, err := firstAnswer(ctx, c, func(n *node, ctx context.Context) ([]validator, error) { return n.validatorsWith(ctx, some) })
		if err != nil {
			return nil, err
		}
		for _, v := range found {
			indexes[uint64(v.Index)] = auction.PublicKey(v.Validator.Key)
		}
	}
	return indexes, nil
}

func (n *node) validatorsWith(ctx context.Context, keys []auction.PublicKey) ([]validator, error) {
	ids := make([]string, len(keys))
	for i, key := range keys {
		ids[i] = idOf(key)
	}
	slices.Sort(ids) // the API allows no repeats
	request, err := json.Marshal(map[string][]string{"ids": slices.Compact(ids)})
	if err != nil {
		return nil, err
	}
	var reply struct{ Data []validator }
	err = n.call(ctx, http.MethodPost, validatorsPath, bytes.NewReader(request), &reply)
	return reply.Data, err
}

func (n *node) activeOrPending(ctx context.Context, keys []auction.PublicKey) (map[auction.PublicKey]bool, error) {
	validators, err := n.validatorsWith(ctx, keys)
	if err != nil {
		return nil, err
	}
	found := make(map[auction.PublicKey]bool, len(validators))
	for _, v := range validators {
		found[auction.PublicKey(v.Validator.Key)] = strings.HasPrefix(v.Status, "active") || strings.HasPrefix(v.Status, "pending")
	}
	return found, nil
}

func (n *node) validatorKey(ctx context.Context, index uint64) (auction.PublicKey, error) {
	var v validator
	err := n.get(ctx, fmt.Sprint(validatorsPath, "/", index), &v)
	return auction.PublicKey(v.Validator.Key), err
}
