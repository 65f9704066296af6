package history

import "time"

// Timings is a reading of the times that a relay has measured since it started.
type Timings struct {
	Relay string `json:"relay"`
	At    Time   `json:"at"`
	// Started changes when the relay restarts.
	Started Time `json:"started"`
	// Steps holds the steps of bids, under whatever names the relay gives them.
	Steps map[string]Histogram `json:"steps,omitempty"`
	// Headers is the time taken to serve a header.
	Headers Histogram `json:"headers,omitempty"`
}

// Histogram lists the buckets that are not empty.
type Histogram []Bucket

// Bucket counts the times in a span.
type Bucket struct {
	Span
	Count uint64 `json:"n"`
}

// Span is the times above From, up to To. The two are equal for those beyond a histogram's last edge.
type Span struct {
	From time.Duration `json:"from_ns"`
	To   time.Duration `json:"to_ns"`
}
