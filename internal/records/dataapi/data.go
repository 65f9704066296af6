// Package dataapi serves the relay data API: what was bid, what was delivered and who is registered.
package dataapi

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// What a row takes of a core, and of memory, on its way to a client.
const rowCost, rowBytes = 10 * time.Microsecond, 1500

// partTimeout is how long a client has to read each part of a long list.
const partTimeout = 30 * time.Second

// Ledger answers the data API's queries.
type Ledger interface {
	Find(context.Context, ledger.Query) ([]ledger.Row, error)
}

// Registry returns a validator's newest registration, or the refusal to give in its place.
type Registry func(context.Context, auction.PublicKey) (eth.Registration, error)

// Route adds the data API's endpoints to mux.
func Route(mux *web.Mux, l Ledger, registry Registry) {
	mux.RoutePublic("/relay/v1/data/bidtraces/proposer_payload_delivered", listing(l, ledger.Delivered, asDelivered))
	mux.RoutePublic("/relay/v1/data/bidtraces/builder_blocks_received", listing(l, ledger.Received, asReceived))
	mux.RoutePublic("/relay/v1/data/validator_registration", registry.lookUp)
}

func (registry Registry) lookUp(w http.ResponseWriter, r *http.Request) error {
	validator, err := validatorAsked(r)
	if err != nil {
		return err
	}
	entry, err := registry(r.Context(), validator)
	if err != nil {
		return err
	}
	return web.WriteJSON(w, entry)
}

type deliveredRow struct {
	Slot         auction.Slot `json:"slot,string"`
	Parent       string       `json:"parent_hash"`
	BlockHash    string       `json:"block_hash"`
	Builder      string       `json:"builder_pubkey"`
	Proposer     string       `json:"proposer_pubkey"`
	FeeRecipient string       `json:"proposer_fee_recipient"`
	GasLimit     uint64       `json:"gas_limit,string"`
	GasUsed      uint64       `json:"gas_used,string"`
	Value        string       `json:"value,omitempty"`
	BlockNumber  uint64       `json:"block_number,string"`
	NumTx        uint64       `json:"num_tx,string"`
	Inferred     bool         `json:"value_inferred,omitempty"`
	Supposed     bool         `json:"sale_inferred,omitempty"`
	// LikelyValue stands in for Value if nobody can know at which the block was signed.
	LikelyValue string `json:"likely_value,omitempty"`
}

type receivedRow struct {
	deliveredRow
	Timestamp   int64 `json:"timestamp,string"`
	TimestampMs int64 `json:"timestamp_ms,string"`
	// Optimistic is always false: no bid is listed before it is validated.
	Optimistic bool   `json:"optimistic_submission"`
	ReplacedMs int64  `json:"replaced_ms,string,omitempty"`
	Sequence   uint64 `json:"sequence,string,omitempty"`
	// Attributes tells apart the auctions on two beacon blocks that have one parent hash.
	Attributes string `json:"attributes_digest,omitempty"`
}

func asDelivered(row ledger.Row) deliveredRow {
	shown := deliveredRow{
		Slot: row.Key.Slot, Parent: row.Key.Parent.String(), BlockHash: row.Rank.BlockHash.String(),
		Builder: row.Rank.Builder.String(), Proposer: row.Proposer.String(), FeeRecipient: row.FeeRecipient.String(),
		GasLimit: row.GasLimit, GasUsed: row.GasUsed, Value: row.Rank.Value.String(), BlockNumber: row.BlockNumber, NumTx: row.NumTx,
		Inferred: row.IsInferred(), Supposed: row.IsSupposed(),
	}
	if row.IsContested() {
		shown.Value, shown.LikelyValue = "", shown.Value
	}
	return shown
}

func asReceived(row ledger.Row) receivedRow {
	shown := receivedRow{
		deliveredRow: asDelivered(row), Timestamp: row.ReceivedMs / 1000, TimestampMs: row.ReceivedMs, ReplacedMs: row.Fate.ReplacedAt.Milliseconds(), Sequence: row.Fate.Sequence,
	}
	if row.Key.Attributes != (auction.Hash{}) {
		shown.Attributes = row.Key.Attributes.String()
	}
	return shown
}

// listing returns the handler for one of the ledger's lists.
func listing[T any](l Ledger, kind ledger.Kind, present func(ledger.Row) T) web.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		q, err := parseQuery(kind, r.URL.RawQuery)
		if err != nil {
			return err
		}
		rows, err := l.Find(r.Context(), q)
		if err != nil {
			return err
		}
		if err := web.Afford(r, time.Duration(len(rows))*rowCost, len(rows)*rowBytes); err != nil {
			return err
		}
		if _, more := q.Rest(rows); !more {
			return web.WriteJSON(w, presentAll(rows, present))
		}
		if writeInParts(w, r, l, q, rows, present) != nil {
			panic(http.ErrAbortHandler) // it is too late for a refusal, and a part must not pass for the whole
		}
		return nil
	}
}

func presentAll[T any](rows []ledger.Row, present func(ledger.Row) T) []T {
	body := make([]T, len(rows))
	for i, row := range rows {
		body[i] = present(row)
	}
	return body
}

// writeInParts sends a list of any length in the memory of its first part.
func writeInParts[T any](w http.ResponseWriter, r *http.Request, l Ledger, q ledger.Query, rows []ledger.Row, present func(ledger.Row) T) error {
	w.Header().Set("Content-Type", "application/json")
	for opening := byte('['); len(rows) > 0; opening = ',' {
		part, err := json.Marshal(presentAll(rows, present))
		if err != nil {
			return err
		}
		part[0] = opening
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(partTimeout))
		if _, err := w.Write(part[:len(part)-1]); err != nil {
			return err
		}
		rest, more := q.Rest(rows)
		if !more {
			break
		}
		q = rest
		if rows, err = l.Find(r.Context(), q); err != nil {
			return err
		}
		if err := web.Pay(r, time.Duration(len(rows))*rowCost); err != nil {
			return err
		}
	}
	_, err := w.Write([]byte("]"))
	return err
}

func parseQuery(kind ledger.Kind, text string) (ledger.Query, error) {
	p := readParameters(text)
	q := ledger.All(kind)
	slot, cursor, limit := optional(p, "slot", parseNumber), optional(p, "cursor", parseNumber), optional(p, "limit", parseNumber)
	q.BlockHash, q.BlockNumber = optional(p, "block_hash", eth.ParseHash), optional(p, "block_number", parseNumber)
	q.Proposer, q.Builder = optional(p, "proposer_pubkey", eth.ParseValidatorKey), optional(p, "builder_pubkey", eth.ParsePublicKey)
	if order := optional(p, "order_by", parseOrder); order != nil {
		q.Order = *order
	}
	switch err := p.finish(); {
	case err != nil:
		return q, err
	case slot != nil && cursor != nil:
		return q, auction.Refuse(auction.Malformed, "cannot specify both slot and cursor")
	case limit != nil && *limit > uint64(q.Limit):
		return q, auction.Refuse(auction.Malformed, "maximum limit is %d", q.Limit)
	case kind == ledger.Received && slot == nil && q.BlockHash == nil && q.BlockNumber == nil && q.Builder == nil:
		return q, auction.Refuse(auction.Malformed, "need to query for specific slot or block_hash or block_number or builder_pubkey")
	case slot != nil:
		q.Oldest, q.Newest = auction.Slot(*slot), auction.Slot(*slot)
	case cursor != nil:
		q.Newest = auction.Slot(*cursor)
	}
	if limit != nil {
		q.Limit = int(*limit)
	}
	q.PastFirstSlot = kind == ledger.Received && limit == nil
	return q, nil
}

func parseNumber(text string) (uint64, error) {
	n, err := strconv.ParseUint(text, 10, 64)
	return n, errors.Unwrap(err)
}

func parseOrder(text string) (ledger.Order, error) {
	switch text {
	case "value":
		return ledger.LowestFirst, nil
	case "-value":
		return ledger.HighestFirst, nil
	}
	return 0, errors.New(`it must be "value" or "-value"`)
}
