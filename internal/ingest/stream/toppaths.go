package stream

import (
	"slices"
	"time"
)

// TopPaths are where helix and ultra sound serve top bids, each with the unit of its frames' times.
var TopPaths = map[string]time.Duration{
	"/relay/v1/builder/top_bid": time.Millisecond,
	"/ws/v1/top_bid":            time.Millisecond,
	"/relay/v2/builder/top_bid": time.Nanosecond,
	"/ws/v2/top_bid":            time.Nanosecond,
}

// TopFrameAt turns a TopBid's Bytes into the frame for one of TopPaths.
func TopFrameAt(path string, frame []byte) []byte {
	if TopPaths[path] != time.Nanosecond {
		return frame
	}
	frame = slices.Clone(frame)
	order.PutUint64(frame, order.Uint64(frame)*uint64(time.Millisecond))
	return frame
}
