package onchain

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

const (
	// askPeersAfter is how long a relay waits for its own beacon nodes, and then for each of peersAsked voters.
	askPeersAfter = 100 * time.Millisecond
	peersAsked    = 3
	// keptSlots covers the auctions that are still open.
	keptSlots = 3
)

// askAccount lets a relay whose beacon nodes lack a block take bids on it all the same.
const askAccount rpc.Procedure[subject, reading] = "stake.account"

// reading is an account. Partial is set if its takings may leave out a sale, as when a new disk has yet to be refilled.
type reading struct {
	Account stake.Account
	Partial bool
}

// subject is the branch that ends in Root, and a builder on it. That is the agreed one, whatever key a relay holds.
type subject struct {
	Root    auction.Hash
	Builder auction.PublicKey
}

var errUnaudited = auction.Refuse(auction.Unavailable, "this relay has yet to read the stake's debts on this parent")

// Chain is a relay's beacon nodes.
type Chain interface {
	BidBlock(context.Context, auction.Hash) (beacon.BidBlock, error)
	BuilderAfter(context.Context, beacon.BidBlock, auction.PublicKey) (beacon.Builder, error)
	FinalizedNext(context.Context, auction.Hash) (uint64, error)
	KeyAt(auction.Slot, auction.PublicKey) auction.PublicKey
	HearOf(builder, name auction.PublicKey)
}

// Books is a relay's copy of the network's stake.Book and stake.History.
type Books interface {
	Book() stake.Book
	ConfirmBook(ctx context.Context, maxAge time.Duration) error
	Record(context.Context, stake.Book) error
	History() stake.History
	Note(stake.History)
	CatchUp(context.Context) error
	IsSettled() bool
	Roster() *roster.Roster
}

// Accounts has the builder's account on the branch of each open auction. It is safe for concurrent use.
type Accounts struct {
	// Sales and InHand must be set before an auction opens.
	Sales Sales
	// InHand returns the tenures of the agreed rosters, oldest first, if this relay is sure to have the newest.
	InHand func() (_ []stake.Tenure, sure bool)
	// informed is set once the history has been compared with a quorum's.
	informed atomic.Bool
	verdicts verdicts
	// foretold has the activations that this relay's own nodes have foreseen.
	foretold activations

	id    *Identity
	chain Chain
	books Books
	self  roster.RelayID
	peers rpc.Peers
	log   *slog.Logger

	mu      sync.RWMutex
	audits  map[auction.Key]*audit
	latest  *audit
	checked checked
	blocks  map[auction.Hash]beacon.BidBlock
}

// audit is one auction's. Its account is set before done is closed.
type audit struct {
	key      auction.Key
	root     auction.Hash
	builder  auction.PublicKey
	proposer auction.PublicKey
	opened   time.Time
	done     chan struct{}
	account  *stake.Account
	partial  bool
}

func (au *audit) subject() subject { return subject{au.root, au.builder} }

func (au *audit) isOf(policy *config.Policy) bool {
	return policy.OnChainBuilder != nil && auction.PublicKey(policy.OnChainBuilder.Key) == au.builder
}

// NewAccounts also answers peers that ask for one, or for a second opinion on an activation.
func NewAccounts(id *Identity, chain Chain, books Books, self roster.RelayID, peers rpc.Peers, log *slog.Logger) *Accounts {
	a := &Accounts{id: id, chain: chain, books: books, self: self, peers: peers, log: log, audits: map[auction.Key]*audit{}, blocks: map[auction.Hash]beacon.BidBlock{}}
	a.verdicts.blocks = map[auction.Hash]verdict{}
	askEntry.Handle(peers, a.answerEntry)
	askForetold.Handle(peers, a.answerForetold)
	askAccount.Handle(peers, func(_ context.Context, _ roster.RelayID, asked subject) (reading, error) {
		for _, found := range a.find(func(au *audit) bool { return au.subject() == asked && au.account != nil }) {
			return reading{*found.account, found.partial}, nil
		}
		return reading{}, errUnaudited
	})
	return a
}

// Open audits an auction's branch in the background. A network that bids no stake is audited too, for its missed payloads.
func (a *Accounts) Open(opening auction.Opening) {
	attributes, err := eth.ParseAttributes(opening)
	ours := a.id.policy(opening.Key.Slot).OnChainBuilder
	if err != nil || ours == nil || !a.id.Network.InGloas(opening.Key.Slot) {
		return
	}
	au := &audit{key: opening.Key, root: attributes.ParentRoot, builder: auction.PublicKey(ours.Key), proposer: attributes.Proposer, opened: time.Now(), done: make(chan struct{})}
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.audits, func(key auction.Key, _ *audit) bool { return key.Slot+keptSlots < au.key.Slot })
	a.audits[au.key] = au
	go a.run(au)
	if entry := a.id.entry(ours); entry == nil || entry.Status != beacon.Active { // a relay that has just started has no entry
		go a.foresee(au.key, au.subject())
	}
}

func (a *Accounts) run(au *audit) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*a.id.Network.SlotDuration)
	defer cancel()
	found, err := a.obtain(ctx, au.subject())
	for pause := askPeersAfter / 4; err != nil && wait.For(ctx, pause); pause *= 2 {
		found, err = a.obtain(ctx, au.subject())
	}
	if err != nil {
		close(au.done)
		a.log.Warn("could not read the stake's debts", "slot", au.key.Slot, "error", err)
		return
	}
	if policy, agreed := a.id.Policy(au.key.Slot); !agreed || !au.isOf(policy) {
		a.finish(au, found)
		return // another builder's misses and takings must stay out of the book
	}
	a.books.Note(found.Account.News()) // before its balance counts as checked
	a.finish(au, found)
	if err := a.books.Record(ctx, found.Account.Book); err != nil {
		a.log.Warn("could not store the stake's book, and will try again next slot", "error", err)
	}
}

func (a *Accounts) finish(au *audit, found reading) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if au.account, au.partial = &found.Account, found.Partial; a.latest == nil || a.latest.key.Slot <= au.key.Slot {
		a.latest = au
	}
	if !found.Partial && a.checked.slot <= au.key.Slot {
		a.checked = checked{au.builder, au.key.Slot, found.Account.Balance}
	}
	close(au.done)
	spare := 2 * auction.Slot(a.id.Network.SlotsPerEpoch)
	maps.DeleteFunc(a.blocks, func(_ auction.Hash, b beacon.BidBlock) bool { return b.Slot+spare < found.Account.Settled })
}

// Follow makes the auction that is served the newest. One whose parent comes back is not opened again.
func (a *Accounts) Follow(served func(auction.Key) bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, au := range a.audits {
		if au.account != nil && au.key.Slot == a.latest.key.Slot && !served(a.latest.key) && served(au.key) {
			a.latest = au
		}
	}
}

func (a *Accounts) selfAndSomeVoters() []roster.RelayID {
	voters := slices.DeleteFunc(slices.Clone(a.books.Roster().AllVoters()), func(id roster.RelayID) bool { return id == a.self })
	rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return append([]roster.RelayID{a.self}, voters[:min(len(voters), peersAsked)]...)
}

// obtain asks the relay's own nodes, and then some voters.
func (a *Accounts) obtain(ctx context.Context, of subject) (reading, error) {
	return hedge.First(ctx, a.selfAndSomeVoters(), askPeersAfter, func(ctx context.Context, id roster.RelayID) (reading, error) {
		if id == a.self {
			return a.read(ctx, of)
		}
		ctx, cancel := context.WithTimeout(ctx, 4*askPeersAfter)
		defer cancel()
		return askAccount.Call(ctx, a.peers, id, of)
	})
}

// read gives an empty account if the branch has no builder with the network's key.
func (a *Accounts) read(ctx context.Context, of subject) (none reading, err error) {
	network := a.id.Network
	tip, err := a.block(ctx, of.Root)
	if err != nil || !network.InGloas(tip.Slot) {
		return none, err
	}
	if tip.Slot > network.SlotAt(time.Now())+1 {
		return none, errors.New("the parent block is from the future")
	}
	entry, err := a.chain.BuilderAfter(ctx, tip, of.Builder)
	if err != nil || entry.Status == beacon.Unknown {
		return none, err
	}
	a.id.activated(config.PublicKey(of.Builder), entry)
	epoch := auction.Slot(network.SlotsPerEpoch)
	builder := stake.Builder{Index: entry.Index, Balance: entry.Balance, Began: auction.Slot(network.Current().Start(eth.Gloas)) * epoch}
	builder.Since = max(builder.Began, auction.Slot(entry.Epoch)*epoch)
	a.list(of.Builder, a.chain.KeyAt(tip.Slot, of.Builder), entry)
	history, current, err := a.History(ctx)
	if err != nil {
		return none, err
	}
	book := a.books.Book()
	a.verdicts.forget(book.Audited)
	var child stake.Block // an audit reads from the tip back
	unsure := false
	account, err := stake.Audit(book, builder, of.Root, epoch, func(root auction.Hash) (stake.Block, error) {
		b, err := a.block(ctx, root)
		if err != nil || b.Slot <= book.Audited {
			return b.Block, err
		}
		b.Former = b.Builder != builder.Index && (history.WasAgreed(b.Block) || b.Value > 0 && a.Sales.HasSold(b.AsSold()))
		switch {
		case b.Value == 0:
		case b.Former || b.Builder == builder.Index && b.Slot >= builder.Since:
			if b.Sale = a.verdicts.on(b.AsSold(), tip.Slot, a.Sales); b.Sale == stake.Unsold && current && history.IsOverLimit(b.Block) {
				b.Sale = stake.Forged // whatever bid it names
			}
			// A block with no payload leaves the balance only epochs later, unless it is an old one.
			unsure = unsure || b.Sale == stake.Unknown && (child.BuiltOn == b.Payload || b.Slot+recordedWithin+1 < tip.Slot)
		case current:
			var left bool
			if left, err = a.isLeftBuilders(ctx, history, b.Block, tip); left {
				b.Sale = stake.Forged
			}
		}
		child = b.Block
		return b.Block, err
	})
	if !current { // these blocks must be read again, by a history that lacks nothing
		account.Book.Audited, account.Book.Takings = book.Audited, book.Takings
	}
	return reading{account, unsure || account.Unread > 0}, err
}

func (a *Accounts) block(ctx context.Context, root auction.Hash) (b beacon.BidBlock, err error) {
	a.mu.RLock()
	b, known := a.blocks[root]
	a.mu.RUnlock()
	if known {
		return b, nil
	}
	if b, err = a.chain.BidBlock(ctx, root); err == nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.blocks[root] = b
	}
	return b, err
}

// find returns copies, whose accounts may be nil.
func (a *Accounts) find(wanted func(*audit) bool) (found []audit) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	for _, au := range a.audits {
		if wanted(au) {
			found = append(found, *au)
		}
	}
	return found
}

// await returns an auction's account, or nil if that is not ready within patience of its opening. A bid is tried
// on each auction of its parent, and one whose root no node has must not hold up every bid for the others.
func (a *Accounts) await(key auction.Key, patience time.Duration) *stake.Account {
	a.mu.RLock()
	au := a.audits[key]
	a.mu.RUnlock()
	if au == nil || !au.isOf(a.id.policy(key.Slot)) {
		return nil
	}
	select {
	case <-au.done:
	case <-time.After(time.Until(au.opened.Add(patience))):
	}
	a.mu.RLock()
	defer a.mu.RUnlock()
	return au.account
}

// newest returns the account of the latest auction that has one, or nil, and whether its takings are partial.
func (a *Accounts) newest() (_ *stake.Account, partial bool) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if a.latest == nil {
		return nil, false
	}
	return a.latest.account, a.latest.partial
}
