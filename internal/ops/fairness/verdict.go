// Package fairness tells a staking pool, from the public data API, whether its proposers were offered the best bid.
package fairness

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/holiman/uint256"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
)

// grace is how long after its first disk a bid may still be on its way to the moment that a request names.
const grace = 500 * time.Millisecond

// The verdicts.
const (
	best       = "best"
	short      = "short"
	notOffered = "not_offered"
	noBids     = "no_bids"
	unknown    = "unknown"
)

type bid struct {
	Parent     string      `json:"parent_hash"`
	BlockHash  string      `json:"block_hash"`
	Proposer   string      `json:"proposer_pubkey"`
	Value      uint256.Int `json:"value"`
	StoredMs   int64       `json:"timestamp_ms,string"`
	ReplacedMs int64       `json:"replaced_ms,string"`
	Builder    string      `json:"builder_pubkey"`
	// Sequence is zero for a firm bid. Attributes is empty if an earlier release gave or stored the row.
	Sequence   uint64 `json:"sequence,string"`
	Attributes string `json:"attributes_digest"`
}

type offer struct {
	BlockHash string      `json:"block_hash"`
	Value     uint256.Int `json:"value"`
	LastMs    int64       `json:"last_timestamp_ms,string"`
	// Via is empty if v0.7.0 noted the offer. Its last time may then be too early, and it may have been gossip.
	Via ledger.Via `json:"via"`
}

// sales has delivered rows whose value is zero if nobody knows it.
type sales struct {
	Delivered []bid
	Offered   []offer
}

// finding is one slot's. Offered is the header that was judged, and Best the most that could have been served in its place.
type finding struct {
	verdict       string
	sold          bool
	offered, best uint256.Int
	why           string
}

// judge takes the last time that the sold block's header was given out, or any header if none was sold.
// Anyone may ask for headers, so an earlier time may not be the proposer's. Gossip counts only if nobody asked.
func judge(s sales, bids []bid) finding {
	f := finding{sold: len(s.Delivered) > 0}
	offers := slices.DeleteFunc(slices.Clone(s.Offered), func(o offer) bool {
		return f.sold && !slices.ContainsFunc(s.Delivered, func(d bid) bool { return d.BlockHash == o.BlockHash && (d.Value.IsZero() || d.Value == o.Value) })
	})
	switch {
	case len(offers) == 0 && f.sold:
		return f.is(unknown, "no relay recorded when it served the sold block")
	case len(bids) == 0 && len(offers) == 0:
		return f.is(noBids, "the relays stored no bid")
	case len(offers) == 0:
		return f.is(notOffered, "no relay gave out a header: the proposer did not ask, or was refused")
	}
	if asked := slices.DeleteFunc(slices.Clone(offers), func(o offer) bool { return o.Via == ledger.ByGossip }); len(asked) > 0 {
		offers = asked
	}
	last := slices.MaxFunc(offers, func(a, b offer) int { return cmp.Compare(a.LastMs, b.LastMs) })
	at := slices.IndexFunc(bids, func(b bid) bool { return b.BlockHash == last.BlockHash })
	if f.offered, f.best = last.Value, last.Value; at < 0 {
		return f.is(unknown, "the list of bids lacks the one that was served")
	}
	return f.compare(last, bids[at], bids)
}

func (f finding) is(verdict, why string) finding {
	f.verdict, f.why = verdict, why
	return f
}

// Why a higher bid was not served.
const (
	replaced = iota
	late
	elsewhere
	notFirm
	excuses
)

func (f finding) compare(served offer, its bid, bids []bid) finding {
	var excused [excuses]int
	var waited time.Duration
	var unsure bool
	for _, b := range bids {
		age := time.Duration(served.LastMs-b.StoredMs) * time.Millisecond
		hasRoots := b.Attributes != "" && its.Attributes != ""
		switch {
		case !b.Value.Gt(&served.Value):
		case b.Parent != its.Parent || hasRoots && b.Attributes != its.Attributes:
			excused[elsewhere]++
		case b.Sequence != 0 && served.Via == ledger.ByGossip:
			excused[notFirm]++
		case b.ReplacedMs != 0 && b.ReplacedMs <= served.LastMs || b.awaitedResending(served.LastMs, bids):
			excused[replaced]++
		case age < grace:
			excused[late]++
			unsure = unsure || served.Via == ""
		case !hasRoots || b.Sequence != 0 && served.Via == "":
			unsure = true
		case b.Value.Gt(&f.best):
			f.best, waited = b.Value, age
		}
	}
	if f.best != f.offered {
		return f.is(short, fmt.Sprintf("a bid of %s ETH had been on a relay's disk for %d ms, and was not replaced", inEther(&f.best), waited.Milliseconds()))
	} else if unsure {
		return f.is(unknown, "there was a higher bid, and an earlier release did not record enough to tell whether it could have been served")
	}
	var reasons []string
	for i, count := range excused {
		if count > 0 {
			reasons = append(reasons, fmt.Sprintf([excuses]string{"%d replaced", "%d too late", "%d on another parent", "%d not firm, and so not gossiped"}[i], count))
		}
	}
	if reasons == nil {
		return f.is(best, "no bid was higher")
	}
	return f.is(best, "higher bids: "+strings.Join(reasons, ", "))
}

// awaitedResending reports whether another of its builder's bids stood between two sendings of this one, at a time.
// A row has the time of its first sending, and the sequence and fate of its last.
func (b bid) awaitedResending(ms int64, bids []bid) bool {
	return slices.ContainsFunc(bids, func(between bid) bool {
		return between.Builder == b.Builder && between.Parent == b.Parent && 0 < between.Sequence && between.Sequence < b.Sequence &&
			b.StoredMs < between.StoredMs && between.StoredMs <= ms && ms < between.ReplacedMs+grace.Milliseconds()
	})
}

func inEther(wei *uint256.Int) string { return config.Ether(wei.Bytes32()).String() }
