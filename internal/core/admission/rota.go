package admission

import (
	"slices"
	"time"
)

// A queue shows only after the bids that cause it have left, so regions that each waited for a lull would all send in
// the same one. While the network is short of CPU they take turns by network time instead, with one large bid a turn.
const (
	// A region lets turns go by while there is a long queue, but takes one in so many, since the cause may be other work.
	turnsPerGrant = 3
	// rotaCycle leaves a bid that waits for all of those the time to be granted.
	rotaCycle = waitLimit * 5 / 6 / turnsPerGrant
)

// rationed reports whether the region must keep to its turns. A want gives no size, so it goes by earlier bids, or takes a first one for large.
func (fs *flights) rationed() bool {
	unknown := fs.usualBytes == 0 && slices.ContainsFunc(fs.list, func(f *flight) bool { return f.uploading })
	return fs.Peers.ShortOfCPU(fs.Now) && (unknown || fs.usualBytes > windowBytes/2)
}

// nextTurn returns when the region may next grant a bid. That is in the first half of a turn, which keeps it apart from the next region's.
func (fs *flights) nextTurn() time.Duration {
	if !fs.rationed() {
		return fs.Now
	}
	turn := rotaCycle / time.Duration(fs.Roster.Regions())
	into := ((fs.NetworkTime-turn*time.Duration(fs.Self.Region))%rotaCycle + rotaCycle) % rotaCycle
	drained := 2 * fs.Peers.Backlog() * time.Duration(max(fs.usualBytes, windowBytes/2)) / windowBytes
	rest := min(max(turn, drained), turnsPerGrant*rotaCycle-rotaCycle/2)
	if into < turn/2 && fs.Now >= fs.launchedAt+rest {
		return fs.Now
	}
	return fs.Now - into + rotaCycle
}

// keepsNoTurn reports whether a bid replaces one that is about to go, which could leave its auction with none. It still waits out a long queue.
func (fs *flights) keepsNoTurn(w *want) bool {
	lowered := func(f *flight) bool {
		return f.replaceable && f.key == w.Key && f.rank.Builder == w.Rank.Builder && f.rank.Beats(&w.Rank)
	}
	return fs.Peers.Backlog() < uploadHold && (w.Urgent || slices.ContainsFunc(fs.list, lowered))
}
