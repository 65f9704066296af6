package books

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// slotsPerRequest keeps each answer well within a second.
const slotsPerRequest = 8192

const reachPatience = 2 * time.Second

// Extent is the part of a range that the books can speak for. GET /books gives it.
type Extent struct {
	// First and End are the range's slots, cut to those from the books' beginning to where they should end.
	First auction.Slot `json:"first"`
	End   auction.Slot `json:"end"`
	// Begins is the first slot that the books should have.
	Begins auction.Slot `json:"begins"`
	Epoch  auction.Slot `json:"slots_per_epoch"`
}

// Folio is a page with the relays' own rows for its slots. GET /books/pages gives a list of them.
type Folio struct {
	First auction.Slot
	// Page is encoded, and empty if the books lack it.
	Page            []byte
	Sales           []Sale
	StartMs, SlotMs int64
}

// Sale is a delivered row.
type Sale struct {
	_       struct{} `cbor:",toarray"`
	Slot    auction.Slot
	Payload auction.Hash
	Builder auction.PublicKey
	Value   auction.Value
	// Unsure is set if the block may have been signed at another value.
	Unsure bool
}

// Desk serves the books on the admin listener.
type Desk struct {
	Network *eth.Network
	Ledger  Ledger
	// Chain, if set, says how far the books should reach.
	Chain Chain
}

// reach returns where the books end for a statement up to end. That is past this voter's pages if it lacks final ones.
func (d Desk) reach(ctx context.Context, ends, end, epoch auction.Slot) auction.Slot {
	if d.Chain == nil || end <= ends {
		return ends
	}
	ctx, cancel := context.WithTimeout(ctx, reachPatience)
	defer cancel()
	behind, cutOff := d.Ledger.ConfirmPage(ctx, ends)
	_, final, unknown := d.Chain.Finalized(ctx)
	switch final = final / epoch * epoch; {
	case cutOff != nil || unknown != nil: // a chain that is well has finalized all but two epochs
		now := d.Network.SlotAt(time.Now()) / epoch * epoch
		return max(ends, final, now-min(now, 2*epoch))
	case behind:
		return max(ends+epoch, final)
	case final > ends+epoch || end <= final:
		return final
	}
	return ends // the newest page takes a slot or two to write
}

// ServeExtent takes from and to as ParseRange does.
func (d Desk) ServeExtent(w http.ResponseWriter, r *http.Request) {
	first, end, err := ParseRange(d.Network, r.FormValue("from"), r.FormValue("to"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	e := Extent{Epoch: auction.Slot(d.Network.SlotsPerEpoch)}
	held, err := d.Ledger.Pages()
	if err == nil && len(held) == 0 {
		err = errors.New("the books have no page yet: the first is written once an epoch is final")
	} else if err == nil {
		e.Begins, err = begins(d.Ledger, held, held[0], e.Epoch)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	ends := d.reach(r.Context(), held[len(held)-1]+e.Epoch, end, e.Epoch)
	if e.First, e.End = max(first, e.Begins), min(end, ends); e.First >= e.End {
		day := func(slot auction.Slot) string { return d.Network.SlotStart(slot).UTC().Format(time.DateOnly) }
		http.Error(w, fmt.Sprintf("the books have only slots %d to %d, from %s to %s", e.Begins, ends-1, day(e.Begins), day(ends-1)), http.StatusBadRequest)
		return
	}
	status.WriteJSON(w, e)
}

// ServePages answers for the epochs that begin from slot first up to end, in CBOR within a JSON string.
func (d Desk) ServePages(w http.ResponseWriter, r *http.Request) {
	first, badFirst := strconv.ParseUint(r.FormValue("first"), 10, slotBits)
	end, badEnd := strconv.ParseUint(r.FormValue("end"), 10, slotBits)
	if badFirst != nil || badEnd != nil || first >= end || end-first > slotsPerRequest || first%d.Network.SlotsPerEpoch != 0 {
		http.Error(w, fmt.Sprintf("give first, which begins an epoch, and end, at most %d slots later", slotsPerRequest), http.StatusBadRequest)
		return
	}
	folios, err := d.folios(auction.Slot(first), auction.Slot(end))
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	encoded, _ := cbor.Marshal(folios) // they hold only plain data
	status.WriteJSON(w, encoded)
}

func (d Desk) folios(first, end auction.Slot) (folios []Folio, _ error) {
	epoch := auction.Slot(d.Network.SlotsPerEpoch)
	for at := first; at < end; at += epoch {
		page, err := d.Ledger.Page(at)
		if err != nil {
			return nil, err
		}
		folios = append(folios, Folio{First: at, Page: page, StartMs: d.Network.SlotStart(at).UnixMilli(), SlotMs: d.Network.LengthOf(at).Milliseconds()})
	}
	rows, err := d.Ledger.SoldIn(first, folios[len(folios)-1].First+epoch)
	for _, row := range rows {
		f := &folios[(row.Key.Slot-first)/epoch]
		f.Sales = append(f.Sales, Sale{Slot: row.Key.Slot, Payload: row.Rank.BlockHash, Builder: row.Rank.Builder, Value: row.Rank.Value, Unsure: row.IsInferred()})
	}
	return folios, err
}
