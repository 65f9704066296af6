// Package membership lets a relay outlive its roster, as a pure state machine.
//
// Epochs runs one node for each roster that the relay is in: usually one, and two
// during a change. It gives each event to the node whose roster
// or slot it concerns. The outgoing roster's voters decide when the next takes
// over (see package handover); Epochs only follows what they have decided. The next is
// an operator's file, or the same file with its seats moved to the living (see package seats).
package membership

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/claims"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/membership/handover"
	"github.com/tollgate-relay/tollgate/internal/core/membership/seats"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Undecided is the first slot of a roster that is not known to take over.
const Undecided = auction.Slot(math.MaxUint64)

// Config is what Epochs is told when its relay starts.
type Config struct {
	// Node is the pattern for each roster's node.
	Node node.Config
	// Key is this relay's public peer key.
	Key [32]byte
	// Offers, if set, takes the place of the release's range of levels.
	Offers level.Range
	// Installed is the operator's roster file.
	Installed *File
	// Saved is what the last Save left on disk.
	Saved []Record
	// Checkpoint is the last run's last, if it is on hand and the disk is as that run left it.
	Checkpoint *message.Checkpoint
	Read       func(document []byte) (*File, error)
	// Filling, if set, reports that the relay has yet to fetch the records that a voter must have. It must not block.
	Filling func() bool
	// Forgot, if set, reports that a voter may have lost records, and has yet to get them back. It must not block.
	Forgot func() bool
}

// Save is an effect: it asks for records to be synced to disk in place of the last ones. Saved follows.
type Save struct{ Records []Record }

// Checkpoint is an effect: it must be put where it outlives the process, or else the one before
// must be erased, before any later effect is carried out. It need not outlive the machine.
type Checkpoint struct{ *message.Checkpoint }

// Changed is an effect: news that the rosters in hand, oldest first, are now these.
type Changed struct {
	Epochs []Epoch
	Repair repair.Term
}

// Epoch is a roster in hand.
type Epoch struct {
	*File
	// From is its first slot, or Undecided.
	From auction.Slot
	// Level is final once From is decided.
	Level level.Level
	// Former are the rosters before it whose voters are still sources of bids. The slice is never modified.
	Former []Link
	// Untraced is set unless Former has them all, as it does for the oldest roster in hand once that is in the chain.
	Untraced bool
	// AfterGap is set by List if this relay has missed a roster between the one before and this.
	AfterGap bool
}

type epoch struct {
	Epoch
	// Durable is what the node wants on disk.
	node.Durable
	// after is the roster that it replaced, once it is decided.
	after  roster.Fingerprint
	tenure recovery.Tenure
	// node is nil if this relay is not a member.
	node *node.Node
	// repaired is set once this run has audited all of history under the roster, and behind while it must do so again.
	repaired, behind bool
	awaitsLeaver     bool
	// stored is set once this run has synced its document.
	stored bool
}

func (t *epoch) decided() bool { return t.From != Undecided }

// Epochs is not safe for concurrent use.
type Epochs struct {
	config Config
	random *rand.Rand
	chain  chain
	// list is in the order of File.Compare. Only the last can be undecided.
	list []*epoch
	// aside has the proposals that this relay ran before, oldest first. They have no nodes.
	aside     []*epoch
	installed *File
	approval  Approval
	// oldest is the first slot that any work is still done for.
	oldest auction.Slot

	roll *seats.Roll
	// reseated is the successor whose seating a quorum wants, if any.
	reseated *File

	// What a node that starts later needs to be told.
	observed node.Observed
	writable node.Writable

	// wholeSince is the instant since which the folder is known to have forgotten no roster.
	wholeSince time.Duration
	recovered  bool

	review review
	joined bool

	// risen is the last level that was announced, and levelSaving what levelOnDisk is once the Save under way is synced.
	risen, levelOnDisk, levelSaving level.Level

	// retired adds up the counts of the nodes that have gone.
	retired node.Counts

	nextInquiry, answeredAt time.Duration
	// informants has a peer that has just spoken under a roster not in hand, if any has.
	informants []roster.RelayID
	lineages   map[roster.RelayID]lineage
	// idle peers have said, soon after startedAt, that they cannot vote or have a later roster.
	idle      map[roster.RelayID]bool
	startedAt time.Duration
	// suspects are to be asked next, as their chains decide whether a peer's is believed.
	suspects []roster.RelayID
	// stranger is a roster that a peer holds in place of one of these, as of strangerAt.
	stranger   roster.Fingerprint
	strangerAt time.Duration
	// founded is set once the network is known to have run. Until then its first roster is only a draft.
	founded, unsaved, changed bool
	// voted is set if the events in hand have outdated the checkpoint.
	voted, bursting bool
	// saving is what the Save under way holds, by epoch.
	saving    map[*epoch]node.Durable
	retrySave time.Duration

	now     node.Time
	effects []host.Effect
}

// New starts a node for each roster that lists this relay. It needs a Tick at once.
func New(config Config, now node.Time) (*Epochs, error) {
	l := &Epochs{
		config: config, installed: config.Installed, now: now, writable: true,
		random:      rand.New(rand.NewPCG(config.Node.Seed, uint64(config.Node.Self))), //nolint:gosec // must replay from a seed
		nextInquiry: now.Mono, answeredAt: now.Mono, retrySave: now.Mono, founded: len(config.Saved) > 0,
		roll: seats.New(config.Node.Self, now.Mono), wholeSince: now.Mono, lineages: map[roster.RelayID]lineage{},
		idle: map[roster.RelayID]bool{}, startedAt: now.Mono,
	}
	l.config.Offers, l.levelOnDisk, l.risen = cmp.Or(config.Offers, level.Supported()), LevelOn(config.Saved), level.Oldest
	l.config.Node.Marks = recovery.NewMarks()
	if len(config.Saved) > 0 { // the rest would stay in memory for the whole run
		oldest := slices.MinFunc(config.Saved, func(a, b Record) int { return cmp.Compare(a.Recovery.Slot, b.Recovery.Slot) })
		l.config.Node.Sales = claims.Reloadable(config.Node.Sales, oldest.Recovery.Slot)
	}
	for _, record := range config.Saved {
		if err := l.load(record); err != nil {
			return nil, err
		}
	}
	l.setApproval(l.approval)
	l.takeUpWanted()
	l.config.Checkpoint = nil // a roster that is set aside and taken up again has moved on from it
	l.followChain()
	return l, nil
}

// read prefers the installed copy of a file, which may have been edited in place. It refuses
// one that is left from before the network was founded again, which would take over at every relay.
func (l *Epochs) read(document []byte, seating roster.Seating) (*File, error) {
	file, err := l.config.Read(document)
	if err != nil {
		return nil, err
	}
	if file.Network != l.installed.Network {
		return nil, fmt.Errorf("it has a roster of the network %+q, and the installed roster is of %+q", file.Network, l.installed.Network)
	}
	return file.asEdited(l.installed).Reseated(seating)
}

// List returns the rosters in hand, oldest first. There is always one.
func (l *Epochs) List() []Epoch {
	list := make([]Epoch, len(l.list))
	for i, t := range l.list {
		if list[i] = t.Epoch; i > 0 && t.decided() {
			list[i].AfterGap = t.after != l.list[i-1].Fingerprint
		}
	}
	return list
}

func (l *Epochs) find(fingerprint roster.Fingerprint) *epoch {
	for _, t := range l.list {
		if t.Fingerprint == fingerprint {
			return t
		}
	}
	return nil
}

// latest returns the newest roster that is sure to take over, if any.
func (l *Epochs) latest() *epoch { return l.ownerOf(Undecided - 1) }

// ownerOf returns the roster that serves a slot as far as this relay knows, if any.
// Should that be out of date, the roster's own voters are no longer there to help.
func (l *Epochs) ownerOf(slot auction.Slot) *epoch {
	for _, t := range slices.Backward(l.list) {
		if t.decided() && t.From <= slot {
			return t
		}
	}
	return nil
}

// candidate returns the roster that is waiting to take over, if any.
func (l *Epochs) candidate() *epoch {
	if last := len(l.list) - 1; last >= 0 && !l.list[last].decided() {
		return l.list[last]
	}
	return nil
}

func (l *Epochs) add(held Epoch, saved node.Durable) *epoch {
	t := &epoch{Epoch: held, Durable: saved, tenure: saved.Recovery.Tenure}
	l.config.Node.Marks.Merge(t.Members, saved.Recovery)
	t.Level, t.Untraced = max(t.Level, t.Seating.RisesTo, t.FirstLevel, level.Oldest), true
	if t.lists(l.config.Node.Self, l.config.Key) && t.Level <= l.config.Offers.Newest {
		config := l.config.Node
		config.Roster, config.Saved, config.Seed = t.Members, saved, l.random.Uint64()
		config.LaterInstalled = l.installed.Version > t.Version
		if !t.isFirst() {
			config.FoundBy = 0
		}
		t.node = node.New(config, l.now)
	}
	at, _ := slices.BinarySearchFunc(l.list, t.File, (*epoch).Compare)
	l.list = slices.Insert(l.list, at, t)
	l.changed = true
	l.passLevelsOn()
	if c := l.config.Checkpoint; c != nil && slices.Contains(c.Rosters, t.Fingerprint) {
		l.stepNode(t, node.Resume{Checkpoint: c.States[slices.Index(c.Rosters, t.Fingerprint)], Level: t.Level})
	}
	l.stepNode(t, node.TakesOver{From: t.From, Level: t.Level})
	l.stepNode(t, l.writable)
	l.stepNode(t, l.observed)
	return t
}

func (l *Epochs) remove(t *epoch) {
	if t.node != nil {
		l.retired = l.retired.Plus(t.node.Status(l.now).Counts)
	}
	l.list = slices.DeleteFunc(l.list, func(other *epoch) bool { return other == t })
	l.changed, l.unsaved = true, true
}

// take passes a node's effects on, marked with its roster.
func (l *Epochs) take(t *epoch, effects []host.Effect) {
	for _, effect := range effects {
		switch e := effect.(type) {
		case host.Send:
			if l.holdsBack(t, e.Message) {
				continue
			}
			e.Message = &message.Under{Roster: t.Fingerprint, Inner: e.Message, Level: t.Level}
			effect = e
		case host.SendPayload:
			e.Message = &message.Under{Roster: t.Fingerprint, Inner: e.Message, Level: t.Level}
			effect = e
		case delivery.Lookup:
			e.Roster, e.Partial = t.Fingerprint, l.mayLack(t, e.Slot)
			effect = e
		case delivery.Examine:
			e.Roster = t.Fingerprint
			effect = e
		case delivery.Publish:
			e.Roster = t.Fingerprint
			effect = e
		case window.Forget:
			if e.Oldest <= l.oldest {
				continue // the other roster's node has said so, and a slot must pass only once
			}
			l.oldest = e.Oldest
		case handover.Save:
			t.Paxos, l.unsaved = e.State, true
			continue
		case recovery.Save:
			e.Record.Heir = t.Recovery.Heir
			t.Recovery, l.unsaved = e.Record, true
			continue
		case recovery.PutBack:
			for _, doubted := range append(slices.Clone(l.aside), t) {
				doubted.Recovery.Witness = false
			}
			l.disinherit()
			l.setApproval(Approval{})
		case node.Voted:
			l.voted = true
			continue
		}
		l.effects = append(l.effects, effect)
	}
}

// Burst is for events that come one upon another, so that their votes share a checkpoint. Until it is ended, Step keeps
// back messages, unless some other effect follows them.
func (l *Epochs) Burst() { l.bursting = true }

// EndBurst returns the effects that were kept back.
func (l *Epochs) EndBurst() []host.Effect {
	l.bursting = false
	return l.flush()
}

func isMoreThanASend(effect host.Effect) bool {
	_, isSend := effect.(host.Send)
	return !isSend
}

// finish acts on whatever the event has changed about the rosters.
func (l *Epochs) finish() []host.Effect {
	if l.unsaved {
		l.followHandovers()
		l.followChain()
		l.save()
	}
	if l.changed {
		l.changed = false
		l.effects = append(l.effects, Changed{Epochs: l.List(), Repair: l.RepairTerm()})
		l.review.move(reviewAsked, reviewOutdated)
	}
	l.noteRecovered()
	l.noteRisen()
	l.askForReview()
	if l.bursting && !slices.ContainsFunc(l.effects, isMoreThanASend) {
		return nil
	}
	return l.flush()
}

func (l *Epochs) flush() []host.Effect {
	if l.voted {
		l.voted = false
		l.effects = slices.Insert(l.effects, 0, host.Effect(l.checkpoint()))
	}
	effects := l.effects
	l.effects = l.effects[:0]
	return effects
}
