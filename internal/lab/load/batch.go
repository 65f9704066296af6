package load

import (
	"bytes"
	"cmp"
	"context"
	"math/big"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/load/forge"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

const (
	// earlyNews is how long before the relays every second builder hears of a parent.
	earlyNews = 20 * time.Millisecond
	// encodedBudget bounds the bodies of one slot that are encoded ahead.
	encodedBudget = 512 << 20
)

// batch is the part of one slot's bids that this process sends.
type batch struct {
	slot   auction.Slot
	offers []*offer
	blobs  []blobOffer
	// schedule holds every process's bids, until the offers are weighed.
	schedule []traffic.Bid
}

// offer is a scheduled bid on its way to being sent.
type offer struct {
	traffic.Bid
	// serial is its place in the schedule.
	serial int
	// novel is the part of a best-so-far bid that no earlier one had.
	novel traffic.Size
	size  traffic.Size
	draft *forge.Draft
	form  traffic.Form
	// signed is set ahead if the chain is foreseen.
	signed *forge.Bid
	// links go with Relays, for a bid on the streaming API.
	links []*link
}

// draft does the heavy work that needs no knowledge of the chain.
func (l *Load) draft(ctx context.Context, slot auction.Slot, fork eth.Fork, crew forge.Crew) (*batch, error) {
	b := &batch{slot: slot, schedule: l.source.Bids(slot)}
	var orders []forge.Order
	for serial, bid := range b.schedule {
		bid.Relays = slices.DeleteFunc(slices.Clone(bid.Relays), func(relay int) bool { return !l.config.near(bid.Origin(relay)) })
		if len(bid.Relays) == 0 || l.config.shardOf(bid.Builder) != l.config.Shard {
			continue
		}
		form := l.config.Traffic.FormOf(slot, &bid)
		bid.Encoding = cmp.Or(form.Encoding, bid.Encoding)
		if l.config.StandardOnly && bid.Encoding == "" {
			bid.Encoding = traffic.SSZ
		}
		b.offers = append(b.offers, &offer{Bid: bid, serial: serial, size: bid.Size(), form: form})
		orders = append(orders, forge.Order{Serial: serial, Txs: bid.Txs, Blobs: bid.Blobs})
	}
	drafts, err := forge.Drafts(ctx, crew, forge.Slot{Seed: l.config.Seed, Number: slot, Fork: fork, InOrder: l.config.Traffic.Pool.Exists()}, orders)
	for i, draft := range drafts {
		b.offers[i].draft = draft
	}
	return b, err
}

// ready does all that can be done for a slot ahead of time. Its streams stay
// open until connected ends.
func (r *run) ready(ctx, connected context.Context, slot auction.Slot) (*batch, error) {
	network := r.chain.Network()
	fork, err := network.ForkAt(slot)
	if err != nil {
		return nil, err
	}
	b, crew := r.first, forge.Crew{}
	if r.first = nil; b == nil {
		if r.config.Region == "" {
			// A process that plays every region probably shares its cores with the relays.
			crew.Size = max(runtime.GOMAXPROCS(0)/2, 1)
		}
		crew.Rest = func() { waitForCalm(ctx, network, r.config, slot) }
		crew.Rest()
		if b, err = r.draft(ctx, slot, fork, crew); err != nil {
			return nil, err
		}
	}
	r.weigh(b)
	for _, o := range b.offers {
		for _, relay := range o.Relays {
			if o.Encoding == "" {
				o.links = append(o.links, r.streams.open(connected, o.routeTo(relay)))
			} else if r.config.usesGateway(o) {
				if err := r.startGateway(connected, o.routeTo(relay)); err != nil {
					return nil, err
				}
			}
		}
	}
	if r.config.Traffic.BlobsAhead {
		b.blobs = scheduleBlobs(b.offers, network.SlotDuration)
	}
	if !r.chain.foreseen() {
		return b, nil
	}
	return b, r.signAhead(ctx, crew, b)
}

// weigh works out what each best-so-far bid adds to those before it, whoever sends them.
func (r *run) weigh(b *batch) {
	var (
		parents = r.chain.parents(b.slot)
		start   = r.chain.Network().SlotStart(b.slot)
		best    = map[int]auction.Value{}
		novel   = map[int]traffic.Size{}
		seen    traffic.Seen
	)
	for serial := range b.schedule {
		bid, place := &b.schedule[serial], 0
		if r.chain.foreseen() {
			place = choosePlace(parents, bid, start)
		}
		if top := best[place]; place >= 0 && bid.Conduct == traffic.Honest && bytes.Compare(bid.Value[:], top[:]) >= 0 {
			best[place], novel[serial] = bid.Value, seen.Add(bid)
		}
	}
	for _, o := range b.offers {
		o.novel = novel[o.serial]
	}
	b.schedule = nil
}

func (r *run) signAhead(ctx context.Context, crew forge.Crew, b *batch) error {
	var budget atomic.Int64
	budget.Store(encodedBudget)
	err := crew.Each(ctx, len(b.offers), func(i int) error {
		o := b.offers[i]
		if o.signed = r.sign(b.slot, o, nil); o.signed == nil {
			return nil
		}
		return o.signed.EncodeAhead(o.Encoding, &budget)
	})
	b.offers = slices.DeleteFunc(b.offers, func(o *offer) bool { return o.signed == nil })
	if len(b.offers) > 0 && err == nil {
		if late := time.Since(r.chain.Network().SlotStart(b.slot).Add(b.offers[0].Due)); late > 0 {
			r.config.Logger.Warn("the load is behind: give it more cores or less traffic", "slot", b.slot, "late", late)
		}
	}
	return err
}

// sign ties an offer to the parent that its builder follows when it is due. It
// returns nil if there is no such parent. A proposer that is not among the
// recipients is taken to be a test validator.
func (r *run) sign(slot auction.Slot, o *offer, recipients map[auction.PublicKey]eth.Address) *forge.Bid {
	if intent := r.intent(slot, o, recipients); intent != nil {
		return o.draft.Sign(*intent)
	}
	return nil
}

func (r *run) intent(slot auction.Slot, o *offer, recipients map[auction.PublicKey]eth.Address) *ethtest.Bid {
	network := r.chain.Network()
	parents := r.chain.parents(slot)
	place := choosePlace(parents, &o.Bid, network.SlotStart(slot))
	if place < 0 || network.InIzar(slot) && !network.HasPreferences(slot) { // a builder knows of nobody to pay
		return nil
	}
	intent := ethtest.NewBid(network, parents[place].Attributes, r.keys[o.Builder], o.Value)
	if !r.config.Traffic.Replays() {
		intent.Value = discounted(o.Value, place)
	}
	if network.InGloas(slot) {
		intent.Value, intent.AccessListBytes = wholeGwei(intent.Value), r.config.accessListBytes(slot)
	}
	if fork, _ := network.ForkAt(slot); fork >= eth.Heze && slot%2 == 0 { // the others have only empty lists
		intent.Requests = ethtest.Requests(fork)
	}
	if recipient, listed := recipients[intent.Attributes.Proposer]; listed {
		intent.FeeRecipient = recipient
	}
	switch intent.Common = o.form.Common; {
	case !r.config.onlyStake(r.chain, slot):
	case intent.Common:
		intent.Wallet = ethtest.CoopWallet
	default:
		intent.FeeRecipient = ethtest.CoopWallet
	}
	if o.Conduct == traffic.Invalid {
		intent.ExtraData = chain.InvalidExtraData
	}
	return &intent
}

// choosePlace returns the position among parents of the one that a bid builds
// on, or -1. Where several are live, builders split between them.
func choosePlace(parents []*chain.Parent, bid *traffic.Bid, slotStart time.Time) int {
	if bid.Parent > len(parents) {
		return -1
	} else if bid.Parent != traffic.FollowHead {
		return bid.Parent - 1
	}
	knownAt := slotStart.Add(bid.Due + time.Duration(bid.Builder%2)*earlyNews)
	var live []int
	for place, parent := range parents {
		if parent.LiveAt(knownAt) {
			live = append(live, place)
		}
	}
	if len(live) == 0 {
		return -1
	}
	return live[bid.Builder%len(live)]
}

// discounted takes a quarter off for each earlier parent. That is more than the
// price rises in a slot, so an abandoned parent holds the highest bid.
func discounted(value auction.Value, place int) auction.Value {
	wei := value.Big()
	for range place {
		wei.Sub(wei, new(big.Int).Rsh(wei, 2))
	}
	wei.FillBytes(value[:])
	return value
}

// wholeGwei rounds up to an amount that a Gloas bid can state exactly.
func wholeGwei(value auction.Value) auction.Value {
	wei := value.Big()
	short := new(big.Int).Mod(new(big.Int).Neg(wei), big.NewInt(params.GWei))
	if wei.Add(wei, short).BitLen() <= 8*len(value) {
		wei.FillBytes(value[:])
	}
	return value
}
