package books

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
)

// Ledger is where the pages and the sales are kept.
type Ledger interface {
	Pages() ([]auction.Slot, error)
	Page(first auction.Slot) ([]byte, error)
	ConfirmPage(ctx context.Context, first auction.Slot) (bool, error)
	PutPage(ctx context.Context, first auction.Slot, page []byte) error
	FirstSale() (auction.Slot, bool, error)
	SoldIn(first, end auction.Slot) ([]ledger.Row, error)
	Credits(ctx context.Context, first, end auction.Slot) ([]ledger.Row, []ledger.Credit, error)
}

// Chain is a relay's beacon nodes.
type Chain interface {
	Finalized(context.Context) (auction.Hash, auction.Slot, error)
	FinalBlock(context.Context, auction.Hash) (beacon.FinalBlock, error)
	BuilderAfter(context.Context, beacon.BidBlock, auction.PublicKey) (beacon.Builder, error)
	KeyAt(auction.Slot, auction.PublicKey) auction.PublicKey
}

// Keeper writes the pages that are missing, newest first.
type Keeper struct {
	Network *eth.Network
	Ledger  Ledger
	Chain   Chain
	// Execution is nil at a relay with no simulator.
	Execution Execution
	// HasTurn reports whether this relay is the one to write in a slot. Two at once cost only work.
	HasTurn func(auction.Slot) bool
	// History says whose money each slot used.
	History func(context.Context) (stake.History, error)
	NameOf  func(auction.Slot, roster.RelayID) string
	Logger  *slog.Logger

	// passed is a page that this relay left to the other voters, since it could not read the wallet.
	passed *auction.Slot
}

// Run takes its turns in the middle of a slot, when neither an auction nor a delivery is at its height.
func (k *Keeper) Run(ctx context.Context) {
	for slot := k.Network.SlotAt(time.Now()) + 1; wait.Until(ctx, k.Network.Midway(slot)); slot = max(slot, k.Network.SlotAt(time.Now())) + 1 {
		if !k.HasTurn(slot) {
			continue
		}
		if err := k.CatchUp(ctx, time.Now().Add(k.Network.LengthOf(slot)/4)); err != nil && ctx.Err() == nil {
			k.Logger.Info("could not bring the books up to date, so the next voter will try", "error", err)
		}
	}
}

// CatchUp begins no page after the deadline, except for its first.
func (k *Keeper) CatchUp(ctx context.Context, deadline time.Time) error {
	epoch := auction.Slot(k.Network.SlotsPerEpoch)
	held, err := k.Ledger.Pages()
	if err != nil {
		return err
	}
	root, final, err := k.Chain.Finalized(ctx)
	if err != nil || final < epoch {
		return err
	}
	top := final / epoch * epoch
	floor, err := begins(k.Ledger, held, top-epoch, epoch)
	if err != nil {
		return err
	}
	w := &writer{Keeper: k, epoch: epoch, finalRoot: root, top: top}
	if k.passed != nil {
		_, written := slices.BinarySearch(held, *k.passed)
		w.withoutWallet, k.passed = !written, nil
	}
	for end := top; end > floor; end -= epoch {
		if _, has := slices.BinarySearch(held, end-epoch); has {
			continue
		} else if err := w.write(ctx, end-epoch, held); err != nil || time.Now().After(deadline) {
			return err
		}
	}
	return nil
}

// begins returns the first slot that the books should have.
func begins(l Ledger, held []auction.Slot, latest, epoch auction.Slot) (auction.Slot, error) {
	if len(held) > 0 {
		latest = min(latest, held[0])
	}
	first, sold, err := l.FirstSale()
	if sold {
		latest = min(latest, first/epoch*epoch)
	}
	return latest, err
}

// writer lasts for one turn.
type writer struct {
	*Keeper
	epoch, top auction.Slot
	finalRoot  auction.Hash
	history    stake.History
	// founded has the first slot of the epoch in which each builder that the chain has was deposited.
	founded map[auction.PublicKey]auction.Slot
	// withoutWallet is set once every voter has had a turn at reading it, and none could.
	withoutWallet bool
}

// write follows parents, and never asks for a slot: a node that has pruned a block would call its slot empty.
func (w *writer) write(ctx context.Context, first auction.Slot, held []auction.Slot) error {
	final, err := w.Chain.FinalBlock(ctx, w.finalRoot)
	if err != nil {
		return err
	} else if w.history, err = w.History(ctx); err != nil {
		return err
	}
	page, end := &Page{First: first, ByHistory: true, ReadAt: final.Slot, Below: Link{Root: final.Parent, BuiltOn: final.BuiltOn}}, first+w.epoch
	// A builder that the members have left stays in the books while it has stake, since a former member may spend that.
	// The pages on each side have those from before the history.
	keys := w.history.Builders(final.Slot)
	if at, _ := slices.BinarySearch(held, first); at > 0 {
		below, err := w.read(held[at-1])
		if err != nil {
			return err
		}
		keys = append(keys, below.keys()...)
	}
	var next stake.Gwei
	if end < w.top {
		above, err := w.read(end)
		if err != nil {
			return err
		}
		page.Below, keys = above.Below, append(keys, above.keys()...)
		if len(above.Blocks) > 0 {
			next = above.Blocks[0].Deposit
		}
	}
	ours, err := w.lookUp(ctx, page, final, keys)
	if err != nil {
		return err
	}
	if end >= w.top {
		next = sumOf(w.depositsIn(final, keys, map[auction.PublicKey]bool{}))
	}
	payloads, err := w.addBlocks(ctx, page, end, ours, keys, next)
	if err != nil {
		return err
	}
	payees, err := w.addParts(ctx, page, end)
	if err != nil {
		return err
	}
	if err := w.addWallet(ctx, page, payloads, payees); err != nil && !w.withoutWallet {
		w.passed = &first
		return err
	} else if err != nil {
		for i := range page.Blocks {
			page.Blocks[i].Unchecked = slices.ContainsFunc(payloads, func(p payload) bool { return p.slot == page.Blocks[i].Slot })
		}
	}
	return w.Ledger.PutPage(ctx, first, page.encode())
}

func (w *writer) read(first auction.Slot) (Page, error) {
	encoded, err := w.Ledger.Page(first)
	if err != nil {
		return Page{}, err
	}
	return decodePage(encoded)
}

func (p *Page) keys() (keys []auction.PublicKey) {
	for _, b := range p.Builders {
		keys = append(keys, b.Key)
	}
	return keys
}

// lookUp notes the builders' balances, and returns the first slot of each index. The chain gives an index out again.
func (w *writer) lookUp(ctx context.Context, page *Page, final beacon.FinalBlock, keys []auction.PublicKey) (map[uint64]auction.Slot, error) {
	since := map[uint64]auction.Slot{}
	w.founded = map[auction.PublicKey]auction.Slot{}
	for i, key := range keys {
		if !w.Network.InGloas(final.Slot) || slices.Contains(keys[:i], key) {
			continue
		}
		b, err := w.Chain.BuilderAfter(ctx, final.BidBlock, key)
		agreed, _ := w.history.In(page.First)
		isLeft := errors.Is(err, beacon.ErrNoPQBuilder) && key != agreed.Builder
		if isLeft || err == nil && b.Status == beacon.Unknown {
			continue
		} else if err != nil {
			return nil, err
		}
		w.founded[key] = auction.Slot(b.Epoch) * w.epoch
		if since[b.Index] = w.founded[key]; b.Balance > 0 {
			page.Builders = append(page.Builders, Builder{key, b.Balance})
		}
	}
	return since, nil
}

// depositsIn returns what a block adds to the builders, by the spec's process_builder_deposit_request.
// isRegistered has those that the epoch's earlier blocks have added to.
func (w *writer) depositsIn(b beacon.FinalBlock, keys []auction.PublicKey, isRegistered map[auction.PublicKey]bool) (amounts []stake.Gwei) {
	for _, d := range b.Deposits {
		i := slices.IndexFunc(keys, func(key auction.PublicKey) bool { return w.Chain.KeyAt(b.Slot, key) == d.Key })
		if i < 0 || !d.TopsUp() {
			continue
		}
		founded, listed := w.founded[keys[i]]
		if listed && founded+w.epoch <= b.Slot || isRegistered[d.Key] || d.Registers(w.Network, d.Key, d.Amount) {
			amounts, isRegistered[d.Key] = append(amounts, d.Amount), true
		}
	}
	return amounts
}

func sumOf(amounts []stake.Gwei) (sum stake.Gwei) {
	for _, amount := range amounts {
		sum += amount
	}
	return sum
}

// addBlocks takes the deposit of the block above the first that it reads.
func (w *writer) addBlocks(ctx context.Context, page *Page, end auction.Slot, ours map[uint64]auction.Slot, keys []auction.PublicKey, next stake.Gwei) (kept []payload, _ error) {
	var read []beacon.FinalBlock
	var entries []Block
	for page.Below.Root != (auction.Hash{}) {
		b, err := w.Chain.FinalBlock(ctx, page.Below.Root)
		if err != nil {
			return nil, err
		} else if b.Slot < page.First {
			break
		}
		inGloas := w.Network.InGloas(b.Slot)
		entry := Block{Slot: b.Slot, Payload: b.AsSold().Payload, Missed: inGloas && page.Below.BuiltOn != b.Payload}
		if since, known := ours[b.Builder]; inGloas && known && b.Slot >= since {
			entry.Ours, entry.Bid = true, b.Value
		}
		read, entries, page.Below = append(read, b), append(entries, entry), Link{Root: b.Parent, BuiltOn: b.BuiltOn}
	}
	slices.Reverse(read)
	slices.Reverse(entries)
	isRegistered := map[auction.PublicKey]bool{}
	for i, b := range read {
		amounts := w.depositsIn(b, keys, isRegistered)
		if entries[i].Deposit = sumOf(amounts); len(amounts) > 1 {
			entries[i].Several = amounts
		}
	}
	for i, b := range slices.Backward(read) {
		if w.Network.InGloas(b.Slot) && !entries[i].Missed && b.Slot < end && b.Slot > 0 { // genesis is built on nothing
			kept = append(kept, payload{b.Slot, b.Payload, b.BuiltOn, next})
		}
		next = entries[i].Deposit
	}
	page.Blocks = slices.DeleteFunc(entries, func(b Block) bool { return b.Slot >= end })
	return kept, nil
}

// addParts returns the wallets that the sales paid, which may be from before the history.
func (w *writer) addParts(ctx context.Context, page *Page, end auction.Slot) (map[auction.Slot]eth.Address, error) {
	payees := map[auction.Slot]eth.Address{}
	rows, credits, err := w.Ledger.Credits(ctx, page.First, end)
	for i, row := range slices.Backward(rows) {
		places := func(relays []roster.RelayID) (places []int) {
			for _, id := range relays {
				name := cmp.Or(credits[i].Names[id], w.NameOf(row.Key.Slot, id))
				if !slices.Contains(page.Relays, name) {
					page.Relays = append(page.Relays, name)
				}
				places = append(places, slices.Index(page.Relays, name))
			}
			return places
		}
		part := Part{Slot: row.Key.Slot, Payload: row.Rank.BlockHash, TakenBy: places(credits[i].TakenBy), ServedBy: places(credits[i].ServedBy)}
		if paid := credits[i].Payment; paid != nil {
			if part.FromStake = &paid.FromStake; paid.FromStake {
				payees[part.Slot] = paid.Payee
			}
		}
		page.Parts = append(page.Parts, part)
	}
	return payees, err
}
