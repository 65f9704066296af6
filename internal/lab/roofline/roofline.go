// Package roofline works out how soon a bid could be everywhere on given
// hardware, if nothing else used it and no protocol ever waited.
package roofline

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

// What the work costs on one core or one disk. journal/roofline.md has the measurements.
const (
	signatureCheck = 850 * time.Microsecond
	// hashPerByte covers decoding a transaction and hashing it twice.
	hashPerByte = 6 * time.Nanosecond
	// keccakPerMB is for an access list, whose one hash cannot be shared between cores.
	keccakPerMB = 2500 * time.Microsecond
	blobProofs  = 14 * time.Millisecond
	syncLatency = time.Millisecond
	syncPerByte = time.Nanosecond
)

// Path holds the earliest time of each step, from the bid's first byte.
type Path struct {
	// Received: the entry relay has the payload. Valid: it has checked and simulated it.
	// Saved: it knows that most regions have synced it. Visible: every region knows all that.
	Received, Valid, Saved, Visible time.Duration
}

// Steps gives the times under the names that relays use for them.
func (p Path) Steps() map[string]time.Duration {
	return map[string]time.Duration{"received": p.Received, "valid": p.Valid, "saved": p.Saved, "visible": p.Visible}
}

// Model is a network with no faults.
type Model struct {
	hardware *history.Hardware
	regions  []string
	voters   map[string]int
}

// New returns the model of a run, or nil if the run does not describe its hardware.
func New(run *history.Run) *Model {
	if run.Hardware == nil {
		return nil
	}
	m := &Model{hardware: run.Hardware, voters: make(map[string]int)}
	for _, relay := range run.Relays {
		if relay.Voter {
			m.voters[relay.Region]++
		}
	}
	m.regions = slices.Sorted(maps.Keys(m.voters))
	return m
}

// Path returns the best case for a bid that is sent to some regions at once.
func (m *Model) Path(bid *history.Bid, entries ...string) Path {
	sent := bid.NewBytes
	if bid.WholeBody {
		sent = traffic.Encoding(bid.Client).WireBytes(bid.Bytes + bid.ListBytes)
	}
	p := Path{Received: transfer(sent, m.hardware.InterfaceMbit)}
	p.Valid = max(p.Received+m.hardware.SimulatorDelay, m.checks(bid, entries[0]))

	// Bytes are forwarded as they arrive, so a copy ends one link after the upload does.
	synced := max(p.Received, transfer(bid.NewBytes, m.hardware.LinkMbit)) + syncLatency + time.Duration(bid.NewBytes)*syncPerByte
	known := func(region string) time.Duration {
		var receipts []time.Duration
		for _, holder := range m.regions {
			receipts = append(receipts, synced+m.nearest(entries, holder)+m.oneWay(holder, region))
		}
		slices.Sort(receipts)
		return max(receipts[len(receipts)/2], p.Valid+m.nearest(entries, region))
	}
	p.Saved = known(entries[0])
	for _, region := range m.regions {
		p.Visible = max(p.Visible, known(region))
	}
	return p
}

// checks lets the entry relay hash on all of its cores, and its region's voters share the blobs.
func (m *Model) checks(bid *history.Bid, entry string) time.Duration {
	cores := time.Duration(max(m.hardware.Cores, 1))
	transactions := max(bid.NewBytes-traffic.Size{Blobs: bid.NewBlobs}.Bytes(), 0)
	own := max(signatureCheck, time.Duration(transactions)*hashPerByte/cores, time.Duration(bid.ListBytes)*keccakPerMB/1e6)
	return max(own, time.Duration(bid.NewBlobs)*blobProofs/(cores*time.Duration(max(m.voters[entry], 1))))
}

func (m *Model) oneWay(from, to string) time.Duration { return m.hardware.RoundTrips[from][to] / 2 }

func (m *Model) nearest(entries []string, to string) time.Duration {
	least := time.Duration(math.MaxInt64)
	for _, entry := range entries {
		least = min(least, m.oneWay(entry, to))
	}
	return least
}

func transfer(bytes int, mbit int64) time.Duration {
	if mbit == 0 {
		return 0
	}
	return time.Duration(8*int64(bytes)) * time.Microsecond / time.Duration(mbit)
}
