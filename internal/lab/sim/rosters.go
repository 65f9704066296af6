package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/sales"
)

// OneRoster is the promise that a roster has one successor, and a slot one roster.
const OneRoster Property = "one-roster"

// foundBy is the last slot from which the first roster begins with no operator.
const foundBy = 3

// rosters is every roster that has been written, and what has truly become of them.
type rosters struct {
	// written is in order of fingerprint, from 1.
	written []*membership.File
	// epochs lists those that some relay has taken to be in force, in order of version.
	epochs []membership.Epoch
	// worked names the roster under which each slot's bids were acknowledged.
	worked map[auction.Slot]roster.Fingerprint
	// rival is the second of two successors to one roster.
	rival *membership.File
	// changing suspends the checks of speed, which know of only one roster.
	changing bool
	// calm is set if nothing fails meanwhile. Every delivery is then still owed in time.
	calm bool
	// unattended is set if files are installed with no command.
	unattended bool
	// reviewTime is how old repair's word is when the protocol hears it.
	reviewTime time.Duration
}

// writeRoster makes a roster file, to follow another if one is given.
func (w *world) writeRoster(members []roster.Member, before *membership.File) *membership.File {
	number := len(w.rosters.written) + 1
	c := &membership.File{Document: []byte{byte(number)}, Fingerprint: roster.Fingerprint(number), Version: 1, Keys: map[roster.RelayID][32]byte{}}
	c.ReplaceAfter, c.FirstLevel = w.replaceAfter, cmp.Or(w.firstLevel, level.Newest)
	if before != nil {
		c.Version, c.Replaces = before.Version+1, before.Fingerprint
	}
	var err error
	if c.Members, err = roster.New(members); err != nil {
		panic(err)
	}
	for _, m := range members {
		c.Keys[m.ID] = [32]byte{}
	}
	w.rosters.written = append(w.rosters.written, c)
	return c
}

// found makes a roster the network's first, and installs it at its members.
func (w *world) found(members []roster.Member) {
	first := w.writeRoster(members, nil)
	w.roster, w.rosters.epochs = first.Members, []membership.Epoch{{File: first, Level: first.FirstLevel}}
	w.rosters.worked = map[auction.Slot]roster.Fingerprint{}
	for _, r := range w.relays {
		r.installed = nil
	}
	for _, r := range w.list(memberOf(first)) {
		r.installed = first
	}
}

func (w *world) fileOf(document []byte) *membership.File {
	return w.rosters.written[document[0]-1]
}

// rosterIn returns the roster that a record is of.
func (w *world) rosterIn(record membership.Record) *membership.File {
	file, err := w.fileOf(record.Document).Reseated(record.Seating)
	if err != nil {
		panic(err)
	}
	return file
}

func memberOf(c *membership.File) group {
	return func(r *relay) bool { _, listed := c.Keys[r.ID]; return listed }
}

func (w *world) latestRoster() membership.Epoch { return w.rosters.epochs[len(w.rosters.epochs)-1] }

func (w *world) rosterOf(slot auction.Slot) (owner membership.Epoch) {
	for _, t := range w.rosters.epochs {
		if t.From <= slot {
			owner = t
		}
	}
	return owner
}

// underSomeRoster is inMostRegions for any roster that has been in force.
func (w *world) underSomeRoster(g group, enough func(members, voters int) bool) bool {
	return slices.ContainsFunc(w.rosters.epochs, func(t membership.Epoch) bool { return w.inMostRegionsOf(t.Members, g, enough) })
}

func (p *process) newEpochs() *membership.Epochs {
	w := p.world
	epochs, err := membership.New(membership.Config{
		Node: node.Config{
			Self: p.ID, SlotDuration: w.cadence().First, Retimings: func() []auction.Retiming { return w.cadence().Later },
			AttestationsDue: w.attestationsDue, PayloadDue: w.payloadDue,
			Notices: p.loadNotices(), TablesWhole: p.tablesWhole, Covers: p.covers, Lodged: p.lodged, Liens: p.book.Liens,
			Grounds: p.grounds, TakesStake: w.takesStake,
			ParentRootOf:   func(o auction.Opening) auction.Hash { return w.chain.on[o.Key].named },
			BytesPerSecond: bytesPerSecond, ChainSlot: p.askSlotOnSale(), Seed: w.random.Uint64(), FoundBy: foundBy,
			Sales: sales.Join(p.disk.sales), SalesLost: p.disk.salesLost,
		},
		Offers: p.offers, Installed: p.installed, Saved: p.disk.rosters, Checkpoint: p.checkpoint,
		Read: func(document []byte) (*membership.File, error) { return w.fileOf(document), nil },
	}, p.clocks())
	if err != nil {
		panic(err)
	}
	p.terms = epochs.List()
	return epochs
}

// isWitness reports whether a relay's disk would let it restart by itself.
func (r *relay) isWitness() bool {
	return !r.disk.restored && r.recordOf(r.world.latestRoster().File).Recovery.Witness
}

// knows reports whether the process would take packets from a relay.
func (p *process) knows(peer *relay) bool {
	return slices.ContainsFunc(p.terms, func(t membership.Epoch) bool { return memberOf(t.File)(peer) })
}

func (p *process) saveRosters(save membership.Save) {
	p.sync(&write{rosters: save.Records}, func(synced bool) {
		if synced {
			p.disk.kept, p.disk.keptAt = cmp.Or(p.disk.keptFrom(), p.node.KeptFrom()), p.world.now
			p.checkWitness(save.Records)
		}
		p.step(membership.Saved{Synced: synced})
		if slices.ContainsFunc(save.Records, func(r membership.Record) bool { return r.Paxos.Promised != paxos.Ballot{} && r.Paxos.Chosen.To == 0 }) {
			p.world.reach(moment{kind: promiseSaved, relay: p.relay})
		}
	})
}

// noteTerms checks what a relay takes to be in force against what any other has.
func (p *process) noteTerms(terms []membership.Epoch) {
	w := p.world
	p.terms = terms
	p.exitIfOutdated()
	for _, t := range terms {
		if t.From == membership.Undecided {
			continue
		}
		p.checkLevel(t)
		at := slices.IndexFunc(w.rosters.epochs, func(known membership.Epoch) bool { return known.Compare(t.File) == 0 })
		switch {
		case at < 0:
			w.logf("%v finds that %s takes over from slot %d", p, describeRoster(t.File), t.From)
			w.count("roster: taken over")
			if before := w.latestRoster(); t.Compare(before.File) > 0 && t.From < before.From {
				w.violate(OneRoster, "%s takes over from slot %d, which %s never had", describeRoster(t.File), t.From, describeRoster(before.File))
			}
			if t.Seating.RisesTo != 0 {
				w.checkRise(t)
			}
			if t.Seating.Turn > 0 {
				w.checkMove(w.latestRoster().File, t.File)
			}
			w.roster, w.rosters.epochs = t.Members, append(w.rosters.epochs, t)
		case w.rosters.epochs[at].Fingerprint != t.Fingerprint:
			w.violate(OneRoster, "%v has roster %d in force, and another relay its rival", p, t.Fingerprint)
		default:
			w.rosters.epochs[at].From = min(w.rosters.epochs[at].From, t.From)
		}
	}
}

// noteWork checks that a slot's bids are acknowledged under one roster.
func (p *process) noteWork(slot auction.Slot) {
	w, under := p.world, p.terms[0].Fingerprint
	for _, t := range p.terms {
		if t.From <= slot {
			under = t.Fingerprint
		}
	}
	if earlier := w.rosters.worked[slot]; earlier != 0 && earlier != under {
		w.violate(OneRoster, "%v worked on slot %d under roster %d, and another relay under %d", p, slot, under, earlier)
	}
	w.rosters.worked[slot] = under
}

// bare strips the roster's fingerprint from a message.
func bare(m message.Message) message.Message {
	if under, ok := m.(*message.Under); ok {
		return under.Inner
	}
	return m
}

func describeRoster(c *membership.File) string {
	return fmt.Sprintf("roster %d (version %d, move %d, voters %v)", c.Listing().Fingerprint, c.Version, c.Seating.Turn, c.Members.AllVoters())
}
