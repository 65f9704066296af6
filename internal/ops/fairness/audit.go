package fairness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/base/tabular"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/books"
)

const (
	// settling is how long after its start a slot's record has all of its parts.
	settling = 20 * time.Second
	// slotsAtOnce are looked into together.
	slotsAtOnce = 8
	maxDays     = 400
	// A node's history is sought in longestGap slots, and then through longestWalk parents. Its head may be longestLag slots old.
	longestGap, longestWalk, longestLag = 64, 1024, 4
)

// Chain is the pool's own beacon node.
type Chain interface {
	Network() *eth.Network
	Indexes(context.Context, []auction.PublicKey) (map[uint64]auction.PublicKey, error)
	ProposerIn(context.Context, auction.Slot) (index uint64, found bool, err error)
	Forebear(ctx context.Context, slot auction.Slot, blocks int) (auction.Slot, error)
}

// Audit is of some validators' slots.
type Audit struct {
	Chain      Chain
	Relay      string
	Validators []auction.PublicKey
	From, To   string
}

type row struct {
	slot      auction.Slot
	validator string
	finding
}

// Print fails after it has written a report in which a slot fell short.
func (a *Audit) Print(ctx context.Context, format string, out, aside io.Writer) error {
	first, end, err := a.slots()
	if err != nil {
		return err
	}
	relay, err := newDataAPI(a.Relay)
	if err != nil {
		return err
	}
	if err := a.checkKeys(); err != nil {
		return err
	}
	indexes, err := a.Chain.Indexes(ctx, a.Validators)
	if err != nil {
		return err
	} else if len(indexes) == 0 {
		return errors.New("the beacon node knows none of these validators: check that it is on their chain")
	}
	if err := checkHistory(ctx, a.Chain, first, end); err != nil {
		return err
	}
	rows, err := (&search{a.Chain, relay, indexes}).rows(ctx, first, end)
	if err != nil {
		return err
	}
	table := tabular.New(out, format, "slot", "validator", "verdict", "sold", "offered_eth", "best_eth", "why")
	counts := map[string]int{best: 0, short: 0, notOffered: 0, noBids: 0, unknown: 0}
	for _, r := range rows {
		counts[r.verdict]++
		table.Add(fmt.Sprint(r.slot), r.validator, r.verdict, strconv.FormatBool(r.sold), inEther(&r.offered), inEther(&r.best), r.why)
	}
	sentences := fmt.Sprintf("The chain knows %d of the validators. They had %d of slots %d to %d.\nBest bid offered: %d. Short: %d. No header: %d. No bids: %d. Unknown: %d.\n",
		len(indexes), len(rows), first, end-1, counts[best], counts[short], counts[notOffered], counts[noBids], counts[unknown])
	summary := map[string]any{"first_slot": fmt.Sprint(first), "last_slot": fmt.Sprint(end - 1), "validators": len(indexes), "verdicts": counts}
	if err := table.Finish(summary, sentences, aside); err != nil || counts[short] == 0 {
		return err
	}
	return errors.New("a proposer was offered less than the best bid")
}

// checkKeys refuses keys that the node could not look up, which would leave their slots out without a word.
func (a *Audit) checkKeys() error {
	network := a.Chain.Network()
	for _, key := range a.Validators {
		if _, isPQ := eth.AsPQ(key); !isPQ && network.InIzar(network.SlotAt(time.Now())) {
			return fmt.Errorf("%s is a BLS key, and from Izar on the chain knows validators only by their post-quantum keys: list those", key)
		}
	}
	return nil
}

func (a *Audit) slots() (first, end auction.Slot, err error) {
	network := a.Chain.Network()
	if first, end, err = books.ParseRange(network, a.From, a.To); err != nil {
		return 0, 0, err
	}
	const day = 24 * time.Hour
	if end = min(end, network.SlotAt(time.Now().Add(-settling))+1); a.From == "" {
		first = network.SlotAt(network.SlotStart(end).Add(-day))
	}
	if first >= end {
		return 0, 0, fmt.Errorf("the newest slot that can be audited is %d", end-1)
	} else if network.SlotStart(end).Sub(network.SlotStart(first)) > maxDays*day {
		return 0, 0, fmt.Errorf("audit at most %d days at a time", maxDays)
	}
	return first, end, nil
}

// checkHistory fails unless the node's blocks reach both ends of the range.
// A node denies a block that it lacks as it does an empty slot, and has its blocks without a gap.
func checkHistory(ctx context.Context, chain Chain, first, end auction.Slot) error {
	if head, err := chain.Forebear(ctx, 0, 0); err != nil {
		return err
	} else if head+1 < end && head+longestLag < chain.Network().SlotAt(time.Now()) {
		return fmt.Errorf("the beacon node has no block after slot %d, so it may be behind: use one that is in sync, or an earlier --to", head)
	}
	first = max(first, 1) // most nodes keep the genesis block, whatever else they lack
	for slot := first; slot > 0 && slot+longestGap > first; slot-- {
		if _, found, err := chain.ProposerIn(ctx, slot); err != nil || found {
			return err
		}
	}
	if oldest, err := chain.Forebear(ctx, first, longestWalk); err != nil || oldest <= first {
		return err
	}
	return fmt.Errorf("the beacon node shows no block at or just before slot %d, so it may lack the validators' own: use one with more history, or a later --from", first)
}

type search struct {
	chain   Chain
	relay   *dataAPI
	indexes map[uint64]auction.PublicKey
}

func (s *search) rows(ctx context.Context, first, end auction.Slot) (rows []row, _ error) {
	listed := map[string]bool{}
	for _, key := range s.indexes {
		listed[key.String()] = true
	}
	found := make([]*row, end-first)
	group, searching := errgroup.WithContext(ctx)
	group.SetLimit(slotsAtOnce)
	for slot := first; slot < end && searching.Err() == nil; slot++ {
		group.Go(func() error {
			validator, err := s.proposerIn(searching, slot)
			if err == nil && listed[validator] {
				found[slot-first] = &row{slot: slot, validator: validator}
				found[slot-first].finding, err = s.examine(searching, slot)
			}
			return err
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	for _, r := range slices.DeleteFunc(found, func(r *row) bool { return r == nil }) {
		rows = append(rows, *r)
	}
	return rows, nil
}

// proposerIn asks the relay about a slot with no block, since nodes forget old duties.
func (s *search) proposerIn(ctx context.Context, slot auction.Slot) (string, error) {
	if index, found, err := s.chain.ProposerIn(ctx, slot); err != nil || found {
		return s.indexes[index].String(), err
	}
	var bids []bid
	err := s.relay.get(ctx, "bidtraces/builder_blocks_received", fmt.Sprintf("slot=%d&limit=1", slot), &bids)
	if errors.Is(err, errExpired) {
		return "", nil
	} else if len(bids) == 0 {
		return "", err
	}
	return bids[0].Proposer, err
}

func (s *search) examine(ctx context.Context, slot auction.Slot) (finding, error) {
	var sold sales
	var bids []bid
	query := fmt.Sprint("slot=", slot)
	if err := s.relay.get(ctx, "slot_sales", query, &sold); err != nil {
		return finding{}, err
	}
	err := s.relay.get(ctx, "bidtraces/builder_blocks_received", query, &bids)
	if errors.Is(err, errExpired) {
		return finding{verdict: unknown, sold: len(sold.Delivered) > 0, why: err.Error()}, nil
	}
	return judge(sold, bids), err
}
