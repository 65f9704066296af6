package sim

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// What must hold of bids from the stake.
const (
	Covered Property = "stake-covered"
	OneLoss Property = "stake-one-loss"
	Resumes Property = "stake-resumes"
	Takings Property = "stake-takings"
	Strays  Property = "stake-strays"
)

const (
	stakeEpoch, stakeSlots auction.Slot = 8, 500
	ourIndex, rivalIndex                = 1, 2
	formerIndex                         = 3
	maxStakeBid            stake.Gwei   = 1e8
	// paymentsPerPayload is the chain's own figure.
	paymentsPerPayload = 15
)

// stakeWorld runs the stake's rules over far more slots than an auction can be simulated for, so it
// moves a slot at a time. Its chain keeps the builder's balance as the consensus specs do.
type stakeWorld struct {
	*world
	slot    auction.Slot
	blocks  []*beaconBlock
	head    *beaconBlock
	keepers []*bookKeeper
	// missRate is the share of the network's payloads that never appear. Until drought, nobody's does.
	missRate float64
	drought  auction.Slot
	// resumedAt is when an operator last resumed. skipped is set if that passed over unread blocks.
	resumedAt auction.Slot
	skipped   bool
	// movesEvery, if set, has the network move to a new builder that often, which gets what the last has left.
	movesEvery auction.Slot
	// shared has the tenures, which a relay fetches from a quorum before it audits. It has only the present one in hand.
	shared stake.History
}

// bookKeeper is a relay, with a backup of its book.
type bookKeeper struct {
	book, backup           stake.Book
	history, historyBackup stake.History
	downUntil              auction.Slot
	// lacksRows is set while it has no record of sales, and no quorum's word.
	lacksRows bool
}

// beaconBlock is a block, and the state after it.
type beaconBlock struct {
	stake.Block
	root     auction.Hash
	parent   *beaconBlock
	revealed bool
	// voted is set if the block had the votes to make its builder pay, payload or not.
	voted bool
	// stray is set if it took the network's stake, but somebody else sold it and kept what it paid.
	stray bool

	balance, takings stake.Gwei
	// pending payments become queued ones, which payloads pay out.
	pending, queued []*beaconBlock
	// missed is the latest slot on the branch that went without the network's payload.
	missed auction.Slot
}

func (w *world) runStake() {
	w.runStakeMoving(0)
	w.runPolicy()
}

func (w *world) runStakeMoving(every auction.Slot) {
	genesis := &beaconBlock{balance: stake.Reserve + maxStakeBid*pick[stake.Gwei](w.dice, 2, 20, 500), revealed: true, root: hashOf(0)}
	s := &stakeWorld{world: w, blocks: []*beaconBlock{genesis}, head: genesis, missRate: pick(w.dice, 0.01, 0.05, 0.3), movesEvery: every}
	for range pick(w.dice, 1, 3, 5) {
		s.keepers = append(s.keepers, new(bookKeeper))
	}
	for s.slot = 1; s.slot < stakeSlots; s.slot++ {
		s.disturb()
		for _, k := range s.keepers {
			s.tend(k)
		}
		if s.chance(0.9) {
			s.proposeOn(s.head)
		}
	}
	k := pick(s.dice, s.keepers...)
	s.resume(k)
	if stopped := s.audit(k, s.head).WhyStopped(k.book); stopped != nil {
		s.violate(Resumes, "an operator has resumed, but %v", stopped)
	}
}

func (s *stakeWorld) disturb() {
	k := pick(s.dice, s.keepers...)
	switch s.random.IntN(60) {
	case 0, 1, 2:
		k.downUntil = max(k.downUntil, s.slot+pick[auction.Slot](s.dice, 1, 3, 40))
	case 3:
		kept := pick(s.dice, *k, bookKeeper{})
		k.book, k.history, k.backup, k.historyBackup = k.backup, k.historyBackup, kept.book, kept.history
	case 4:
		if len(s.head.queued) == 0 && s.slot > s.drought+4*stakeEpoch {
			s.drought = s.slot + pick[auction.Slot](s.dice, 2, 45)
		}
	case 5, 6:
		s.head.balance += pick(s.dice, maxStakeBid, 5*maxStakeBid)
	case 7, 8, 9, 10, 11:
		if k.downUntil <= s.slot {
			s.resume(k)
		}
	case 12, 13, 14, 15, 16, 17:
		s.reorgTo(s.blocks[max(len(s.blocks)-1-s.random.IntN(6), 0)])
	}
}

// reorgTo moves the head to a recent block, on this branch or one that was left, if they part within an epoch.
func (s *stakeWorld) reorgTo(to *beaconBlock) {
	fork := s.head
	for other := to; fork != other; {
		if fork.Slot > other.Slot {
			fork = fork.parent
		} else {
			other = other.parent
		}
	}
	if fork.Slot+stakeEpoch >= s.slot {
		s.count("stake: reorg")
		s.head = to
	}
}

// tend does a relay's background work, which a crash or a partition may cut short.
func (s *stakeWorld) tend(k *bookKeeper) {
	if k.downUntil <= s.slot && s.chance(0.3) {
		k.lacksRows = s.slot%2 == 0
		k.book, k.lacksRows = s.audit(k, s.head).Book, false
		s.checkStrays(k)
	}
	if peer := pick(s.dice, s.keepers...); max(k.downUntil, peer.downUntil) <= s.slot && s.chance(0.2) {
		k.book, k.history = k.book.Merge(peer.book), k.history.Merge(peer.history)
	}
}

// checkStrays needs a relay to report each theft that its book has passed. No operator accepts one here.
func (s *stakeWorld) checkStrays(k *bookKeeper) {
	for child := s.head; child.parent != nil && !s.skipped; child = child.parent {
		if b := child.parent; b.stray && child.BuiltOn == b.Payload && b.Slot <= k.book.Audited {
			if s.count("checked: a stray that the book has passed"); !slices.Contains(k.history.Unaccepted(), b.Slot) {
				s.violate(Strays, "slot %d: a relay does not report the stray of slot %d", s.slot, b.Slot)
			}
			return
		}
	}
}

// builderOf numbers the network's builders, of which each has a tenure of its own.
func (s *stakeWorld) builderOf(slot auction.Slot) (stake.Tenure, stake.Listing) {
	nth := slot / cmp.Or(s.movesEvery, stakeSlots+1)
	key := auction.PublicKey{byte(nth), 1}
	return stake.Tenure{From: nth * s.movesEvery, Builder: key}, stake.Listing{Builder: key, Index: formerIndex + uint64(nth)}
}

func (s *stakeWorld) resume(k *bookKeeper) {
	account := s.audit(k, s.head)
	if account.WhyStopped(k.book) != nil {
		s.logf("slot %d: an operator resumes", s.slot)
		k.book, s.resumedAt = account.Resume(), s.slot
		s.skipped = s.skipped || k.book.Audited > account.Book.Audited
	}
}

func (s *stakeWorld) audit(k *bookKeeper, tip *beaconBlock) stake.Account {
	next, builder, moved := tip, stake.Builder{Index: ourIndex, Balance: tip.balance}, auction.Slot(0)
	if s.movesEvery > 0 && s.slot >= s.movesEvery {
		moved = s.slot / s.movesEvery * s.movesEvery
		builder.Balance -= min(builder.Balance, ourShare(slices.DeleteFunc(slices.Concat(tip.pending, tip.queued), func(b *beaconBlock) bool { return b.Slot >= moved })...))
		if k.book.Audited > 0 { // a relay with no book at all cannot know of an earlier builder
			builder.Since = moved - 2*stakeEpoch
		}
	}
	inHand, _ := s.builderOf(s.slot)
	s.shared = s.shared.Merge(s.shared.Lacks([]stake.Tenure{inHand}, s.slot))
	if _, listing := s.builderOf(s.slot); !slices.Contains(s.shared.Listings, listing) {
		s.shared = s.shared.Merge(stake.History{Listings: []stake.Listing{listing}})
	}
	account, err := stake.Audit(k.book, builder, tip.root, stakeEpoch, func(root auction.Hash) (stake.Block, error) {
		b := next
		if next = b.parent; b.root != root {
			return stake.Block{}, errors.New("the audit left its branch")
		}
		block := b.Block
		switch {
		case k.lacksRows, b.Builder != ourIndex:
		case b.stray:
			block.Sale = stake.Unsold
		default:
			block.Sale = stake.Sold
		}
		if b.Builder == ourIndex && b.Slot < moved {
			_, listing := s.builderOf(b.Slot)
			block.Builder = listing.Index
			block.Former = s.shared.WasAgreed(block)
		}
		return block, nil
	})
	if err != nil {
		panic(err)
	}
	k.history = k.history.Merge(account.News())
	return account
}

// proposeOn has the slot's proposer take the most that a relay will bid, or else a rival's bid.
func (s *stakeWorld) proposeOn(parent *beaconBlock) {
	b := s.childOf(parent, parent.revealed && s.chance(0.97))
	b.Builder, b.Value, b.revealed, b.voted = rivalIndex, 1, s.slot > s.drought, s.chance(0.8)
	if k := pick(s.dice, s.keepers...); k.downUntil <= s.slot && s.chance(0.7) {
		account := s.audit(k, parent)
		value := pick(s.dice, maxStakeBid/10, maxStakeBid, maxStakeBid+1, account.Free())
		if account.Admit(k.book, b.BuiltOn, value, maxStakeBid) == nil {
			b.Builder, b.Value, b.revealed = ourIndex, value, b.revealed && !s.chance(s.missRate)
			b.stray = s.slot%11 == 0
			s.checkStakeBid(b, account)
			if s.slot%3 == 0 {
				s.gossipOn(b, account)
			}
		}
	}
	if b.Builder == ourIndex && !b.revealed && s.chance(0.3) {
		s.count("stake: every relay stops as a payload is missed")
		until := s.slot + pick[auction.Slot](s.dice, 2, 10, 10, 50, 50, 300)
		for _, k := range s.keepers {
			k.downUntil = until
		}
	}
	b.pending = append(b.pending, b)
	s.blocks, s.head = append(s.blocks, b), b
}

// childOf makes a block with no bid yet, and the state that its bid will be checked against.
func (s *stakeWorld) childOf(parent *beaconBlock, full bool) *beaconBlock {
	b := &beaconBlock{root: hashOf(len(s.blocks)), parent: parent, balance: parent.balance, takings: parent.takings, missed: parent.missed}
	b.Block = stake.Block{Slot: s.slot, Parent: parent.root, Payload: b.root, BuiltOn: parent.BuiltOn}
	b.queued = slices.Clone(parent.queued)
	for _, debt := range parent.pending {
		switch expired := debt.Slot/stakeEpoch+2 <= s.slot/stakeEpoch; {
		case full && debt == parent, expired && debt.voted:
			b.queued = append(b.queued, debt)
		case !expired:
			b.pending = append(b.pending, debt)
		}
	}
	if !full {
		if parent.Builder == ourIndex {
			b.missed = parent.Slot
		}
		return b
	}
	paid := min(len(b.queued), paymentsPerPayload)
	if b.BuiltOn = parent.Payload; !parent.stray {
		b.takings += ourShare(parent)
	}
	b.balance, b.queued = b.balance-ourShare(b.queued[:paid]...), b.queued[paid:]
	return b
}

func ourShare(blocks ...*beaconBlock) (sum stake.Gwei) {
	for _, b := range blocks {
		if b.Builder == ourIndex {
			sum += b.Value
		}
	}
	return sum
}

func (s *stakeWorld) checkStakeBid(b *beaconBlock, account stake.Account) {
	s.count("checked: stake bid")
	s.logf("slot %d: %d gwei of stake is bid on slot %d, with %d free and the book %+v", b.Slot, b.Value, b.parent.Slot, account.Free(), account.Book)
	switch owed := ourShare(b.pending...) + ourShare(b.queued...); {
	case b.Value > maxStakeBid || stake.Reserve+owed+b.Value > b.balance:
		s.violate(Covered, "slot %d: %d gwei was bid from a balance of %d, of which %d is owed", b.Slot, b.Value, b.balance, owed)
	case b.missed > 0 && b.missed >= s.resumedAt:
		s.violate(OneLoss, "slot %d: stake was bid after slot %d was missed, and no operator has resumed since", b.Slot, b.missed)
	case !s.skipped && account.Takings != b.parent.takings:
		s.violate(Takings, "slot %d: the takings are %d gwei, not %d", b.Slot, b.parent.takings, account.Takings)
	case b.missed > 0:
		s.count("checked: stake bid after a resume")
	}
}
