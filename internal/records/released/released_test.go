// Package released_test opens a data folder that a released relay wrote, and reads all of it back.
//
// The relay was a voter of a five-relay devnet. It took four registrations and nine bids, delivered
// three blocks, restarted once, agreed on a roster change and was killed. So its databases have both
// tables and write-ahead logs. expected.json holds what its clients sent and what its data API said.
package released_test

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
	"github.com/tollgate-relay/tollgate/internal/records/registry"
)

const fixture = "testdata/3e12890"

// folder is a copy of the fixture.
type folder struct {
	dir                   string
	GenesisTime           int64  `json:"genesis_time"`
	GenesisValidatorsRoot string `json:"genesis_validators_root"`
	// Submissions maps each block hash to the SHA-256 of the SSZ body that the builder sent.
	Submissions         map[string]string
	Registrations       string
	Delivered, Received []map[string]any
}

func newFolder(t *testing.T) *folder {
	f := &folder{dir: t.TempDir()}
	require.NoError(t, os.CopyFS(f.dir, os.DirFS(filepath.Join(fixture, "data"))))
	readJSON(t, filepath.Join(fixture, "expected.json"), f)
	return f
}

func readJSON(t *testing.T, path string, into any) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, into))
}

func TestBidsOpenWhole(t *testing.T) {
	f := newFolder(t)
	options := store.Options{Network: sha256.Sum256(fmt.Appendf(nil, "%d %s", f.GenesisTime, f.GenesisValidatorsRoot))}
	for range 2 { // the second time, the folder is as this version leaves it
		bids, err := store.Open(filepath.Join(f.dir, "bids"), options)
		require.NoError(t, err)
		refs, _, err := bids.Refs(0, math.MaxUint64, math.MaxInt)
		require.NoError(t, err)
		found := map[string]string{}
		for _, ref := range refs {
			require.NoError(t, bids.Scrub(ref.Slot, func(int) bool { return true }))
			bid, p, err := bids.Get(ref)
			require.NoError(t, err)
			require.Equal(t, ref, bid.Ref())
			header, err := eth.ParseHeader(bid)
			require.NoError(t, err)
			found[ref.BlockHash.String()] = fmt.Sprintf("%x", sha256.Sum256(eth.JoinSSZ(header.Fork, p)))
		}
		require.Equal(t, f.Submissions, found)
		require.Empty(t, bids.Damaged())
		require.NoError(t, bids.Close())
	}
}

func TestRegistrationsOpenWhole(t *testing.T) {
	f := newFolder(t)
	body, err := hex.DecodeString(f.Registrations)
	require.NoError(t, err)
	sent, err := eth.ParseRegistrations(body, true)
	require.NoError(t, err)

	r, err := registry.New(registry.Config{Dir: filepath.Join(f.dir, "registrations"), Roster: threeVoters(t), Peers: echo{}})
	require.NoError(t, err)
	defer r.Close()
	require.Equal(t, len(sent), r.Count())
	for _, want := range sent {
		held, _ := r.Get(want.Validator)
		require.Equal(t, want, held)
	}
}

func TestLedgerOpensWhole(t *testing.T) {
	f := newFolder(t)
	// With an empty store and no real peers, a row can come only from the ledger's own files.
	l, err := ledger.Open(ledger.Config{
		Dir: filepath.Join(f.dir, "ledger"), Roster: threeVoters(t), Peers: echo{}, Store: storetest.Open(t, store.Options{}),
		Closed: func() auction.Slot { return 100 }, SettledBelow: func() auction.Slot { return 100 },
		AwaitLull: func(context.Context) {}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer l.Close()
	for kind, want := range map[ledger.Kind][]map[string]any{ledger.Delivered: f.Delivered, ledger.Received: f.Received} {
		rows, err := l.Find(t.Context(), ledger.All(kind))
		require.NoError(t, err)
		require.Len(t, rows, len(want))
		for i, row := range rows {
			for field, value := range map[string]any{
				"slot": row.Key.Slot, "parent_hash": row.Key.Parent, "block_hash": row.Rank.BlockHash, "value": row.Rank.Value,
				"builder_pubkey": row.Rank.Builder, "proposer_pubkey": row.Proposer, "proposer_fee_recipient": row.FeeRecipient,
				"gas_limit": row.GasLimit, "gas_used": row.GasUsed, "block_number": row.BlockNumber, "num_tx": row.NumTx,
			} {
				require.Equal(t, want[i][field], fmt.Sprint(value), field)
			}
			require.Equal(t, kind == ledger.Received, row.ReceivedMs > 0)
		}
	}
}

func TestRostersOpenWhole(t *testing.T) {
	dir, found, err := datadir.Open(newFolder(t).dir, t.TempDir(), t.TempDir(), nil)
	require.NoError(t, err)
	require.NoError(t, dir.Close())
	saved := found.Records
	require.Len(t, saved, 2)
	require.False(t, saved[0].Recovery.Witness, "nothing shows that the folder is not a backup")
	var files []*config.Roster
	for i, relays := range []int{5, 4} {
		file, err := config.ParseRoster("a saved roster", saved[i].Document)
		require.NoError(t, err)
		require.Len(t, file.Relays, relays)
		files = append(files, file)
	}
	require.Equal(t, auction.Slot(100), saved[1].From)
	require.Equal(t, saved[1].From, saved[0].Paxos.Chosen.From)
	require.Equal(t, files[1].Fingerprint(), saved[0].Paxos.Chosen.To, "a roster keeps its fingerprint")
}

func threeVoters(t *testing.T) *roster.Roster {
	members, err := roster.New([]roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}})
	require.NoError(t, err)
	return members
}

// echo has a relay answer its own calls, as peers with the same data would.
type echo map[rpc.Method]rpc.Handler

func (e echo) Handle(method rpc.Method, handler rpc.Handler) { e[method] = handler }
func (echo) SetUrgency(rpc.Method, transport.Urgency)        {}

func (e echo) Call(ctx context.Context, to roster.RelayID, method rpc.Method, request []byte) ([]byte, error) {
	return e[method](ctx, to, request)
}
