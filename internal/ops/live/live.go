// Package live is the web page on which an operator watches the network.
package live

import (
	"cmp"
	"context"
	"embed"
	"io/fs"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/slots"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
)

const recentWinners, recentSlots = 8, 8

//go:embed page/*.html page/*.css page/*.js page/*.svg
var files embed.FS

// Files serves the page itself, which needs no running relay.
func Files() http.Handler {
	page, _ := fs.Sub(files, "page") // fails only for a malformed name
	server := http.FileServerFS(page)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", status.PagePolicy)
		server.ServeHTTP(w, r)
	})
}

// Config is what the page is drawn from.
type Config struct {
	Self        roster.RelayID
	Roster      func() *config.Roster
	BuilderName func(auction.PublicKey) string
	Network     *eth.Network
	Peers       *rpc.Endpoint
	Slots       *slots.Recorder
	Ledger      *ledger.Ledger
	Tell        func(context.Context, slots.Span) slots.Stories
	// Now returns the time as most voters have it.
	Now    func() time.Time
	Status func() status.Status
	// Winner returns the bid that a proposer would be served, or nil if there is none.
	Winner func(ctx context.Context, key auction.Key, asOf time.Time) (*auction.Bid, error)
}

// Page serves the JSON that the page polls for.
type Page struct {
	config  Config
	survey  *survey.Survey[question, look]
	rounds  rounds
	reviews reviews
}

// New also lets peers' pages survey this relay.
func New(config Config) *Page {
	p := &Page{config: config}
	p.survey = survey.New(config.Peers, config.Self, "live/1/look", p.look)
	return p
}

// scene is all that the page draws, apart from the relay's status. Its twin is in page/types.js.
type scene struct {
	Now     int64        `json:"now"`
	Genesis int64        `json:"genesis"`
	SlotMs  int64        `json:"slot_ms"`
	Closed  auction.Slot `json:"closed"`
	Climbs  []climb      `json:"climbs"`
	Looks   []look       `json:"looks,omitempty"`
	Rounds  []round      `json:"rounds,omitempty"`
	Winners []winner     `json:"winners,omitempty"`
}

type winner struct {
	Slot     auction.Slot `json:"slot"`
	Block    string       `json:"block"`
	Builder  string       `json:"builder"`
	Ether    float64      `json:"ether"`
	NumTx    uint64       `json:"num_tx"`
	Inferred bool         `json:"value_inferred,omitempty"`
	// Outcome says whether the next slot built on the block.
	Outcome slots.Outcome `json:"outcome"`
	// Unpublished is set for a signed block that has no row in the ledger.
	Unpublished bool `json:"unpublished,omitempty"`
}

func (p *Page) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	c, closed := p.config, p.config.Slots.Closed()
	records := c.Slots.Details(slots.Span{Last: closed + 2, Count: recentSlots})
	length := c.Network.LengthOf(closed)                                        // the page counts as if every slot had been as long
	genesis := c.Network.SlotStart(closed).Add(-time.Duration(closed) * length) //nolint:gosec // a slot that a clock has shown
	s := scene{
		Now: c.Now().UnixMilli(), Genesis: genesis.UnixMilli(), SlotMs: length.Milliseconds(),
		Closed: closed, Climbs: p.climbs(records),
	}
	s.Looks, s.Rounds = p.surveyed(contested(records, closed))
	rows, _ := c.Ledger.Recent(recentWinners) // the rest of the page matters most when the disk fails
	for _, row := range rows {
		s.Winners = append(s.Winners, winner{
			Slot: row.Key.Slot, Block: row.Rank.BlockHash.String(), Builder: p.builderName(row.Rank.Builder),
			Ether: ether(row.Rank.Value), Inferred: row.IsInferred(), NumTx: row.NumTx, Outcome: c.Slots.OutcomeOf(row),
		})
	}
	s.Winners = p.withEndings(s.Winners, p.reviewed(closed))
	status.WriteJSON(w, s)
}

func (p *Page) builderName(key auction.PublicKey) string {
	return cmp.Or(p.config.BuilderName(key), key.String()[:12]+"…")
}
