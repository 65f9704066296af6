package admission

import (
	"slices"
	"time"
)

// sharedHold replaces uploadHold while several builders' uploads are slow.
const sharedHold = 3 * uploadHold

// crawls reports whether a bid of an untried size has been slow to upload, and has yet to be stored.
func (fs *flights) crawls(f *flight) bool {
	end := fs.Now
	if f.shipped() {
		end = f.shippedAt
	}
	return (f.uploading || fs.awaited(f)) && f.bytes > fs.tried(fs.Now) && latenessOf(end-f.launchedAt, f.bytes) >= lateness(quickUpload)
}

// slowStart returns how long such a bid has the region to itself: nothing shows yet that the network can take more.
// An unfinished upload has longer than its hold only if another builder's crawls too, so that the relays are the likely cause.
func (fs *flights) slowStart(f *flight, among []*flight) time.Duration {
	if !fs.crawls(f) {
		return 0
	}
	limit := f.overdueAt - f.launchedAt
	switch {
	case !f.uploading:
		limit = longestGap
	case slices.ContainsFunc(among, func(other *flight) bool { return other.rank.Builder != f.rank.Builder && fs.crawls(other) }):
		limit = max(limit, sharedHold)
	}
	return min(time.Duration(f.bytes)*slowestByte, limit)
}
