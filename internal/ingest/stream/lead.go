package stream

import (
	"math"
	"time"
)

// LeadRecord says how long a bid takes to be served everywhere, once the relay has found it valid. That is at least 1 ms.
func LeadRecord(lead time.Duration) Record {
	return Record{Kind: KindLead, Body: order.AppendUint16(nil, uint16(min(max(lead.Milliseconds(), 1), math.MaxUint16)))}
}

// ParseLead decodes the body of a KindLead record.
func ParseLead(body []byte) (time.Duration, error) {
	if err := checkSize("lead", body, 2); err != nil {
		return 0, err
	}
	return time.Duration(max(order.Uint16(body), 1)) * time.Millisecond, nil
}

// Way is what a builder knows of one of its relays.
type Way struct {
	// Lead is zero if the relay has told none.
	Lead, RoundTrip time.Duration
	// Idle is how long ago it was last sent a bid.
	Idle time.Duration
}

// takes leaves out the upload and its checks. The trace goes to the relay, the ask comes back, and the payload follows.
func (w Way) takes() time.Duration { return w.Lead + w.RoundTrip*3/2 }

// Bids are racing if they are under racingGap apart. A relay is far if its round trip is farMargin longer than the best one's.
const racingGap, farMargin = 8 * time.Millisecond, 10 * time.Millisecond

// Standbys says which of a bid's relays should stand by: all but the one that gets it served everywhere soonest. While bids race, those
// that are as near do not, since their schedulers see every builder's bids and share the launches out better. See journal/twins-and-standbys.md.
func Standbys(ways []Way) []bool {
	var best Way
	standbys, first := make([]bool, len(ways)), -1
	for i, w := range ways {
		if w.Lead > 0 && (first < 0 || w.takes() < best.takes()) {
			best, first = w, i
		}
	}
	for i, w := range ways {
		standbys[i] = w.Lead > 0 && i != first && (w.Idle >= racingGap || w.RoundTrip >= best.RoundTrip+farMargin)
	}
	return standbys
}
