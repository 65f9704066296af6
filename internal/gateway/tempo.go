package gateway

import "time"

// A relay gets at least leastPatience for a verdict, however quick it has been. Healthy ones take half of overdue.
const leastPatience, overdue = 100 * time.Millisecond, 400 * time.Millisecond

// benchLimit is how long a healthy relay may keep every replaceable bid waiting behind better ones.
const benchLimit = time.Second + overdue

// tempo notices a relay that has lost its peers, sooner than the relay can. A verdict is any answer that takes a bid, and
// needs a quorum. So a relay has stalled if it has bids, and has given no verdict for longer than it usually takes to save one.
// Times are by the stream's clock.
type tempo struct {
	// waiting counts the bids, and replaceable those of them that need not be answered soon.
	waiting, replaceable int
	// servedAt is when the relay last said that it is in service.
	servedAt time.Duration
	// since is the last verdict, or else when bids began to wait.
	since time.Duration
	// usual and spread are smoothed as TCP's round trips are.
	usual, spread time.Duration
}

func (t *tempo) offered(now time.Duration) {
	if t.waiting++; t.waiting == 1 {
		t.since = now
	}
}

func (t *tempo) answered(now time.Duration, isVerdict bool) {
	if t.waiting--; isVerdict {
		t.since = now
	}
}

func (t *tempo) saved(took time.Duration) {
	if took = min(took, overdue); t.usual == 0 {
		t.usual = took
	}
	t.spread += ((took - t.usual).Abs() - t.spread) / 4
	t.usual += (took - t.usual) / 8
}

func (t *tempo) mayBeBenched() bool { return t.waiting > 0 && t.replaceable == t.waiting }

// needsStatus reports whether only the relay can say why it is quiet.
func (t *tempo) needsStatus(now time.Duration) bool {
	return t.mayBeBenched() && now-max(t.since, t.servedAt) > leastPatience
}

func (t *tempo) hasStalled(now time.Duration) bool {
	if t.mayBeBenched() {
		return now-t.since > benchLimit || now-max(t.since, t.servedAt) > overdue
	}
	patience := overdue
	if t.usual > 0 {
		patience = min(max(t.usual+max(4*t.spread, t.usual/8), leastPatience), overdue)
	}
	return t.waiting > 0 && now-t.since > patience
}
