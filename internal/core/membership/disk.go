package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const saveRetry = 250 * time.Millisecond

// Record is what the disk holds of one roster.
type Record struct {
	Document []byte
	Seating  roster.Seating `json:",omitzero"`
	From     auction.Slot
	Paxos    paxos.State `json:"Pact"`
	// Former is the chain before it, unless the record before is of the roster that it came After.
	Former []message.Link     `json:",omitempty"`
	After  roster.Fingerprint `json:",omitzero"`
	Level  level.Level        `json:",omitzero"`
	// Untraced says that Former may lack some. It is absent from the records of the first releases.
	Untraced *bool `json:",omitempty"`
	// Approval is the relay's, and the same in each record.
	Approval Approval `json:",omitzero"`
	// Recovery changes every slot, and so is kept apart from rosters.json.
	Recovery recovery.Record `json:"-"`
	// Network and Seats are kept apart too, to outlast that file.
	Network string `json:"-"`
	Seats   []Seat `json:"-"`
}

// Doubt takes back what a record claims, for a folder that may be an old one. Its approval may have been withdrawn since.
func (r *Record) Doubt() {
	r.Recovery.Doubt()
	r.Approval = Approval{}
}

// load takes in the next record from the disk.
func (l *Epochs) load(record Record) error {
	own, err := l.readChain(append(slices.Clone(record.Former), message.Link{Document: record.Document, Seating: record.Seating, Until: Undecided}), false)
	if err != nil {
		return err
	}
	l.approval = record.Approval
	held := Epoch{File: own.head(), From: record.From, Level: record.Level}
	saved := node.Durable{Paxos: record.Paxos, Recovery: record.Recovery}
	if record.From == Undecided {
		l.config.Node.Marks.Merge(held.Members, saved.Recovery)
		l.aside = append(l.aside, &epoch{Epoch: held, Durable: saved})
		return nil
	}
	// Earlier releases did not always write After. In the first, only voters kept former rosters, and only in their oldest record.
	before := l.latest()
	if before != nil && record.After == 0 && held.follows(before.File) && (held.Seating.Turn > 0 || before.Paxos.Accepted.To == held.Fingerprint) {
		record.After = before.Fingerprint
	}
	own.partial = *cmp.Or(record.Untraced, new(before != nil || !held.isFirst() && !held.Members.Votes(l.config.Node.Self)))
	if before != nil && record.After == before.Fingerprint {
		l.chain = l.chain.extended(held.File, held.From)
	} else {
		l.chain, held.Former = l.chain.merged(own), own.sourcesBefore(len(own.links)-1)
	}
	l.add(held, saved).after = record.After
	return nil
}

// save writes all that the nodes want on disk at once. So a voter is never a
// witness on disk without the promises that it recovered to become one.
func (l *Epochs) save() {
	if l.saving != nil || l.now.Mono < l.retrySave {
		return
	}
	var save Save
	l.saving, l.unsaved = map[*epoch]node.Durable{}, false
	for _, t := range slices.Concat(l.list, l.aside) {
		l.saving[t] = t.Durable
		t.Recovery.Tenure = t.tenure
		former, untraced := l.pastOf(t)
		save.Records = append(save.Records, Record{
			Document: t.Document, Seating: t.Seating, From: t.From, Paxos: t.Paxos, Former: writeLinks(former), After: t.after, Untraced: &untraced,
			Recovery: l.config.Node.Marks.Onto(t.Members, t.Recovery), Level: t.savedLevel(), Network: t.Network, Seats: t.Seats(), Approval: l.approval,
		})
	}
	l.effects, l.levelSaving = append(l.effects, save), LevelOn(save.Records)
}

func (l *Epochs) saved(synced bool) {
	host.Assert(l.saving != nil, "only a Save is reported on")
	for _, t := range l.list {
		if durable, included := l.saving[t]; included && synced {
			t.stored = true
			l.stepNode(t, node.Saved(durable))
		}
	}
	l.saving = nil
	if synced {
		l.levelOnDisk = l.levelSaving
	} else {
		l.unsaved, l.retrySave = true, l.now.Mono+saveRetry
	}
}

// Synced reports whether the disk has all that this relay wants there.
func (l *Epochs) Synced() bool { return !l.unsaved && l.saving == nil }

func (l *Epochs) checkpoint() Checkpoint {
	c := &message.Checkpoint{}
	for _, t := range l.list {
		if t.node != nil {
			if c.Continues = t.node.MayContinueCheckpoint(); !c.Continues {
				break
			}
		}
	}
	for _, t := range l.list {
		if t.node != nil {
			c.Rosters, c.States = append(c.Rosters, t.Fingerprint), append(c.States, t.node.Checkpoint(c.Continues))
		}
	}
	return Checkpoint{c}
}
