package aging

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/timetable"
	"github.com/tollgate-relay/tollgate/internal/payload/archive"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

var seeds = flag.Uint64("seeds", 6, "how many to run")

const (
	slotTime  = 2 * time.Second
	firstSlot = 1000
	faults    = 10
)

var chain = ethtest.Network(eth.Electra, time.Unix(1_700_000_000, 0), 12*time.Second)

type world struct {
	*testing.T
	// plot picks the faults, and dice all that their timing may change.
	plot, dice *rand.Rand
	began      time.Time
	links      *replicatedtest.Network
	voters     []*voter

	retention  time.Duration
	traceSlots auction.Slot
	archives   bool
	archive    *archive.Reader

	// acked has the bids of each slot before sold. No period has yet ended for those from overdue on.
	acked         map[auction.Slot][]*auction.Bid
	sold, overdue auction.Slot
	archived      map[*auction.Bid]bool
	// A quorum has lost its disks since it saw the slots from lostFrom to before lostBelow.
	lostFrom, lostBelow auction.Slot
}

func TestOldBidsAndTheirTracesOutlastFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		bubble.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed)
			for range faults {
				w.trade(w.plot.IntN(5))
				w.strike(w.voters[w.plot.IntN(len(w.voters))])
				w.settle()
				w.checkCopies()
			}
			for slot := auction.Slot(firstSlot); slot < w.sold; slot++ {
				w.checkList(slot, true)
			}
		})
	}
}

func TestAVoterThatWasAwayVouchesForNoSlotThatExpiredJustBeforeAWipe(t *testing.T) {
	bubble.Run(t, "three voters", func(t *testing.T) {
		w := newWorld(t, 6) // with no archive or traces
		wiped, other, away := w.voters[0], w.voters[1], w.voters[2]
		away.stop()
		w.trade(2)
		slot := w.sold - 1
		for wiped.ledger.Expirable(slot+1) <= slot || other.ledger.Expirable(slot+1) <= slot {
			time.Sleep(time.Millisecond)
		}
		require.LessOrEqual(t, max(wiped.store.ExpiredBelow(), other.store.ExpiredBelow()), slot)
		for _, v := range w.up() { // so that neither can look at what the other has deleted
			v.hearsOnlyRepair.Store(true)
			w.links.Ports[v.id].Down.Store(true)
		}
		for wiped.store.ExpiredBelow() <= slot || other.store.ExpiredBelow() <= slot {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(2 * slotTime) // their rows go too
		wiped.stop()
		other.stop()
		w.retention, wiped.folder = 60*slotTime, w.newFolder()
		for _, v := range w.voters {
			v.start(v != wiped)
		}
		w.overdue = slot + 2
		w.settle()
		w.checkList(slot, true)
	})
}

func newWorld(t *testing.T, seed uint64) *world {
	var members []roster.Member
	for id, region := range [][]roster.Region{{0, 1, 2}, {0, 1, 2, 3, 4}, {0, 0, 0, 1, 2}}[seed%3] {
		members = append(members, roster.Member{ID: roster.RelayID(id), Region: region, Voter: true})
	}
	shared := archive.Folder(t.TempDir())
	w := &world{
		T: t, plot: rand.New(rand.NewPCG(seed, 0)), dice: rand.New(rand.NewPCG(seed, 1)), began: time.Now(), links: replicatedtest.New(t, members),
		retention: 2 * slotTime, traceSlots: auction.Slot(seed % 2 * 900), archives: seed/2%2 == 0, archive: archive.NewReader(shared, [32]byte{}),
		acked: map[auction.Slot][]*auction.Bid{}, archived: map[*auction.Bid]bool{},
	}
	for _, m := range members {
		w.links.Ports[m.ID].Down.Store(true)
		w.voters = append(w.voters, &voter{world: w, id: m.ID, folder: w.newFolder(), shelf: shelf{Shelf: shared}})
	}
	for _, v := range w.voters {
		v.start(true)
	}
	t.Cleanup(func() {
		for _, v := range w.up() {
			v.stop()
		}
	})
	w.settle()
	return w
}

func (w *world) closed() auction.Slot { return firstSlot + auction.Slot(time.Since(w.began)/slotTime) }

func (w *world) up() []*voter {
	return slices.DeleteFunc(slices.Clone(w.voters), func(v *voter) bool { return !v.isUp() })
}

func (w *world) strike(v *voter) {
	kinds := []string{"wipe", "back up", "restore", "absence", "new period", "full disks", "archives fail"}
	kind, slots := kinds[w.plot.IntN(len(kinds))], 1+w.plot.IntN(12)
	w.Logf("slot %d: %s, voter %d, %d slots", w.closed(), kind, v.id, slots)
	switch kind {
	case "wipe", "restore":
		v.stop()
		if v.folder = w.newFolder(); kind == "restore" && v.backup.bids != nil {
			v.folder = w.copyOf(v.backup)
		}
		v.start(false)
	case "back up":
		w.restartInTurn(func(v *voter) { v.backup = w.copyOf(v.folder) })
	case "absence", "new period":
		v.stop()
		if w.trade(slots); kind == "new period" {
			w.retention = []time.Duration{2 * slotTime, 8 * slotTime, 60 * slotTime}[w.plot.IntN(3)]
			defer w.restartInTurn(func(*voter) {})
		}
		v.start(true)
	case "full disks":
		for _, other := range w.voters {
			other.full.Store(other == v || w.plot.IntN(3) == 0)
			defer other.full.Store(false)
		}
		w.trade(slots)
	case "archives fail":
		for _, other := range w.voters {
			other.shelf.down.Store(other != v && slots > 4)
		}
	}
}

func (w *world) restartInTurn(meanwhile func(*voter)) {
	for _, v := range w.voters {
		v.stop()
		meanwhile(v)
		v.start(true)
	}
}

// settle waits as an operator does before a wipe.
func (w *world) settle() {
	for start := w.closed(); slices.ContainsFunc(w.voters, (*voter).isPending); w.step() {
		require.Less(w, w.closed(), start+60, "repair never ends")
	}
}

func (w *world) trade(slots int) {
	for end := w.closed() + auction.Slot(slots); w.closed() < end; {
		w.step()
	}
}

// step takes a moment, in which the slot on sale gets its bids.
func (w *world) step() {
	if slot := w.closed() + 1; w.sold <= slot {
		w.sold = slot + 1
		for wei := range uint64(3) {
			w.bid(slot, 1+wei)
		}
	}
	w.checkDisowned()
	w.checkList(w.sold-1-auction.Slot(w.dice.IntN(20)), false)
	w.pass(200 * time.Millisecond)
}

func (w *world) pass(d time.Duration) {
	time.Sleep(d)
	w.overdue = max(w.overdue, timetable.Timetable{SlotDuration: slotTime, Retention: w.retention}.KeepFrom(w.closed()+2))
}

// bid stores one on voters at random, until they are a quorum.
func (w *world) bid(slot auction.Slot, wei uint64) {
	able := func(id roster.RelayID) bool { return w.voters[id].isUp() && w.voters[id].store.Writable() }
	if !w.links.Roster.IsQuorum(able) {
		return
	}
	attributes := ethtest.Attributes(chain, slot, ethtest.Hash("parent", uint64(slot)), 0)
	s := ethtest.NewBid(chain, attributes, ethtest.Builder(0), auction.Wei(wei)).Submit(ethtest.NewBody(eth.Electra, wei, 500, 0))
	bid, err := eth.NewValidator(chain).Validate(s.Trace, s.Payload, attributes, ethtest.Registration(chain, 0, chain.GenesisTime))
	require.NoError(w, err)
	holders := map[roster.RelayID]bool{}
	for _, at := range w.dice.Perm(len(w.voters)) {
		if v := w.voters[at]; able(v.id) && !w.links.Roster.IsQuorum(func(id roster.RelayID) bool { return holders[id] }) {
			require.NoError(w, v.store.Put(bid, s.Payload, time.Now()))
			holders[v.id] = true
		}
	}
	w.acked[slot] = append(w.acked[slot], bid)
}
