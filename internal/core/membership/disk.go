package membership

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

const saveRetry = 250 * time.Millisecond

// save writes all that the nodes want on disk at once. So a voter is never a
// witness on disk without the promises that it recovered to become one.
func (l *Epochs) save() {
	if l.saving != nil || l.now.Mono < l.retrySave {
		return
	}
	var save Save
	l.saving, l.unsaved = map[*epoch]node.Durable{}, false
	for _, t := range l.list {
		l.saving[t] = t.Durable
		record := l.config.Node.Marks.Onto(t.Members, t.Recovery)
		if t == l.list[len(l.list)-1] {
			record.Dropped = l.dropped
		}
		save.Records = append(save.Records, Record{
			Document: t.Document, Seating: t.Seating, From: t.From, Paxos: t.Paxos, Former: t.formerRecords(), After: t.after, Untraced: new(t.Untraced),
			Recovery: record, Level: t.savedLevel(),
		})
	}
	l.effects, l.levelSaving = append(l.effects, save), LevelOn(save.Records)
}

func (l *Epochs) saved(synced bool) {
	host.Assert(l.saving != nil, "only a Save is reported on")
	for _, t := range l.list {
		if durable, included := l.saving[t]; included && synced {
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

func (l *Epochs) checkpoint() Checkpoint {
	c := &message.Checkpoint{}
	for _, t := range l.list {
		if t.node != nil {
			c.Rosters, c.States = append(c.Rosters, t.Fingerprint), append(c.States, t.node.Checkpoint())
		}
	}
	return Checkpoint{c}
}
