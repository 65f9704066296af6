package transport

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/peer/erasure"
)

// assembly is a message being put together, in the buffer that its handler will get.
type assembly struct {
	envelope
	data       []byte
	blocks     []partialBlock
	unfinished int // blocks
	touched    time.Time
}

func newAssembly(e envelope) *assembly {
	l := layoutOf(e.size, e.class)
	a := &assembly{envelope: e, data: bufferFor(e.channel, l.offset(l.blocks)), blocks: make([]partialBlock, l.blocks), unfinished: l.blocks}
	for i := range a.blocks {
		a.blocks[i].Block = erasure.Block{Data: a.data[l.offset(i):l.offset(i+1)], ShardSize: l.shardSize}
	}
	return a
}

// add takes a shard, and reports whether the message is now whole.
func (a *assembly) add(id shardID, shard []byte) bool {
	if b := &a.blocks[id.block]; !b.full() {
		b.add(id, shard)
		if b.full() {
			b.finish()
			a.unfinished--
		}
	}
	return a.unfinished == 0
}

func (a *assembly) appendGaps(gaps []gap) []gap {
	for i := range a.blocks {
		if b := &a.blocks[i]; !b.full() && len(gaps) < maxGaps {
			gaps = append(gaps, gap{a.id, uint8(i), b.vacancies()})
		}
	}
	return gaps
}

// partialBlock keeps parity in the places of the data shards that it lacks, so parity takes no
// memory of its own, and the block can be recovered as soon as every place is filled.
type partialBlock struct {
	erasure.Block
	filled   shardSet
	standIns []erasure.StandIn
}

func (b *partialBlock) full() bool { return b.filled.count() == b.Shards() }

func (b *partialBlock) add(id shardID, shard []byte) {
	if row, ok := id.parityRow(); ok {
		if !slices.ContainsFunc(b.standIns, func(s erasure.StandIn) bool { return s.Row == row }) {
			b.standIns = append(b.standIns, erasure.StandIn{Shard: b.fillVacancy(shard), Row: row})
		}
		return
	}
	place := int(id.index)
	if b.filled.has(place) {
		i := slices.IndexFunc(b.standIns, func(s erasure.StandIn) bool { return s.Shard == place })
		if i < 0 {
			return
		}
		b.standIns[i].Shard = b.fillVacancy(b.Shard(place))
	}
	b.filled.add(place)
	copy(b.Shard(place), shard)
}

func (b *partialBlock) fillVacancy(shard []byte) (place int) {
	for b.filled.has(place) {
		place++
	}
	b.filled.add(place)
	copy(b.Shard(place), shard)
	return place
}

func (b *partialBlock) finish() {
	if len(b.standIns) > 0 {
		b.Recover(b.standIns)
	}
}

func (b *partialBlock) vacancies() (set shardSet) {
	for i := range b.Shards() {
		if !b.filled.has(i) {
			set.add(i)
		}
	}
	return set
}
