package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/books"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
)

// Every slot of a year is sold from the stake.
func BenchmarkAYearsStatement(b *testing.B) {
	blockHash := func(slot auction.Slot) auction.Hash { return sha256.Sum256(fmt.Append(nil, slot)) }
	l := ledger.WithSales(b, 365*7200, blockHash, func(first auction.Slot) []byte {
		page := books.Page{First: first, ByHistory: true, ReadAt: first + 64, Relays: []string{"us-east-1", "eu-west-2", "tokyo-3"}}
		for slot := first; slot < first+32; slot++ {
			paid := &books.Movement{Before: big.NewInt(5e18).Bytes(), After: new(big.Int).SetUint64(5e18 + 3e16 + uint64(slot)).Bytes()}
			page.Blocks = append(page.Blocks, books.Block{Slot: slot, Payload: blockHash(slot), Ours: true, Bid: 3e7, Wallet: paid})
			page.Parts = append(page.Parts, books.Part{Slot: slot, Payload: blockHash(slot), FromStake: new(true), TakenBy: []int{0}, ServedBy: []int{0, 1, 2}})
		}
		encoded, _ := cbor.Marshal(page)
		return encoded
	})
	desk, mux := books.Desk{Network: ethtest.Network(eth.Gloas, time.Unix(1.8e9, 0), 12*time.Second), Ledger: l}, http.NewServeMux()
	mux.HandleFunc("/books", desk.ServeExtent)
	mux.HandleFunc("/books/pages", desk.ServePages)
	server := httptest.NewServer(mux)
	defer server.Close()
	for _, r := range []books.Request{{By: "day", Format: "text"}, {By: "slot", Format: "csv"}, {By: "slot", Format: "json"}, {By: "slot", Format: "text"}} {
		b.Run(r.By+"/"+r.Format, func(b *testing.B) {
			for r.Admin = server.URL; b.Loop(); {
				require.NoError(b, books.Print(b.Context(), r, io.Discard, io.Discard))
			}
		})
	}
}
