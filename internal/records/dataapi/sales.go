package dataapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// Sales reads what a slot's record says of its sale.
type Sales interface {
	Dealings(context.Context, auction.Slot) (ledger.Dealings, error)
}

type slotSales struct {
	Delivered []saleRow  `json:"delivered"`
	Offered   []offerRow `json:"offered"`
}

type saleRow struct {
	deliveredRow
	// The first three are absent if an earlier release recorded the block, or the slot's record has expired.
	BlockRoot   string   `json:"beacon_block_root,omitempty"`
	PaidFrom    string   `json:"paid_from,omitempty"`
	Payee       string   `json:"block_payee,omitempty"`
	TakenBy     []string `json:"taken_by"`
	ServedBy    []string `json:"served_by"`
	PublishedBy []string `json:"published_by"`
}

type offerRow struct {
	Relay       string     `json:"relay"`
	BlockHash   string     `json:"block_hash"`
	Value       string     `json:"value"`
	TimestampMs int64      `json:"timestamp_ms,string"`
	LastMs      int64      `json:"last_timestamp_ms,string"`
	Via         ledger.Via `json:"via,omitempty"`
}

// RouteSales adds the endpoint that says what was offered and sold in a slot, and by which relays.
func RouteSales(mux *web.Mux, sales Sales, nameOf func(roster.RelayID) string) {
	mux.RoutePublic("/relay/v1/data/slot_sales", func(w http.ResponseWriter, r *http.Request) error {
		p := readParameters(r.URL.RawQuery)
		slot := optional(p, "slot", parseNumber)
		if err := p.finish(); err != nil {
			return err
		} else if slot == nil {
			return auction.Refuse(auction.Malformed, "give the slot's number as slot")
		}
		dealings, err := sales.Dealings(r.Context(), auction.Slot(*slot))
		if err != nil {
			return err
		}
		rows := len(dealings.Sold) + len(dealings.Offered) + len(dealings.Entered)
		if err := web.Afford(r, time.Duration(rows)*rowCost, rows*rowBytes); err != nil {
			return err
		}
		return web.WriteJSON(w, asSales(dealings, nameOf))
	})
}

func asSales(d ledger.Dealings, inRoster func(roster.RelayID) string) slotSales {
	nameOf := func(id roster.RelayID) string { return cmp.Or(d.Names[id], inRoster(id)) }
	shown := slotSales{Delivered: []saleRow{}, Offered: []offerRow{}}
	for _, p := range d.Offered {
		shown.Offered = append(shown.Offered, offerRow{nameOf(p.By), p.BlockHash.String(), p.Value.String(), p.AtMs, max(p.AtMs, p.LastMs), p.Via})
	}
	names := func(relays []roster.RelayID) []string {
		names := []string{}
		for _, id := range relays {
			if !slices.Contains(names, nameOf(id)) {
				names = append(names, nameOf(id))
			}
		}
		return names
	}
	for _, row := range d.Sold {
		c := d.Credit(row)
		sale := saleRow{deliveredRow: asDelivered(row), TakenBy: names(c.TakenBy), ServedBy: names(c.ServedBy), PublishedBy: names(c.PublishedBy)}
		if p := c.Payment; p != nil {
			if sale.BlockRoot, sale.Payee, sale.PaidFrom = p.Root.String(), p.Payee.String(), "block"; p.FromStake {
				sale.PaidFrom = "stake"
			}
		}
		shown.Delivered = append(shown.Delivered, sale)
	}
	return shown
}
