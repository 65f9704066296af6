// Package report computes a run's figures from its history.
package report

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/tollgate-relay/tollgate/internal/lab/check"
	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// voidLateness is the generator's p99 lateness, in ms, past which the relays did
// not face the load that the scenario describes.
const voidLateness = 20

// SlowestListed is how many of the slowest bids a report lists, unless told otherwise.
const SlowestListed = 8

// Report holds a run's figures and its verdict. A nil figure was not measured.
type Report struct {
	Scenario string `json:"scenario,omitempty"`
	Seed     uint64 `json:"seed"`
	Relays   int    `json:"relays"`
	// Slots counts the slots that had a bid.
	Slots       int                     `json:"slots"`
	Bids        int                     `json:"bids"`
	BidOutcomes map[history.Outcome]int `json:"bid_outcomes"`
	Violations  int                     `json:"violations"`
	// Void is true if the load generator fell behind.
	Void              bool    `json:"void"`
	GeneratorLateness Latency `json:"generator_lateness_ms"`

	BidToEverywhere Everywhere `json:"bid_to_everywhere_ms"`
	Replacing       *Replacing `json:"replacing,omitempty"`
	Steps           []Step     `json:"steps_ms"`
	BidAnswer       Latency    `json:"bid_answer_ms"`
	// BidAcknowledged is BidAnswer for the saved bids alone.
	BidAcknowledged Latency `json:"bid_acknowledged_ms"`
	// GetHeader covers requests in the burst, and ProposerHeader the proposer's own.
	GetHeader      Latency `json:"get_header_ms"`
	ProposerHeader Latency `json:"proposer_header_ms"`
	// Ping covers the status requests sent beside some of those in the burst.
	Ping Latency `json:"ping_ms"`
	// PromptHeaders is the fraction of headers that took 1 ms or less inside the relay.
	PromptHeaders *float64 `json:"headers_within_1ms"`
	GetPayload    Latency  `json:"get_payload_ms"`
	Publish       Latency  `json:"publish_ms"`

	Sales      Sales      `json:"sales"`
	Gossip     *Gossip    `json:"gossip,omitempty"`
	Agreement  Agreement  `json:"agreement"`
	ValueShare ValueShare `json:"value_share"`
	Refusals   Refusals   `json:"refusals"`
	Costs

	Targets []Target       `json:"targets"`
	Verdict *check.Verdict `json:"verdict"`

	run  *history.Run
	best []spread
}

// Build computes the figures and judges the promises.
func Build(h *history.History) *Report {
	x := evidence.New(h)
	best, abandoned := spreads(x)
	steps, headers := relayTimes(x)
	r := &Report{
		run: &h.Run, best: best,
		Scenario: h.Run.Scenario, Seed: h.Run.Seed, Relays: len(h.Run.Relays),
		Slots: len(slotsBidFor(x)), Bids: len(h.Bids), BidOutcomes: make(map[history.Outcome]int),
		GeneratorLateness: lateness(x),
		BidToEverywhere:   everywhere(x, best),
		Replacing:         replacing(x),
		Steps:             summariseSteps(&h.Run, steps, best),
		Ping:              pingTimes(x),
		PromptHeaders:     ratio(float64(headers.upTo(promptHeader)), float64(headers.total())),
		Sales:             sales(x),
		Gossip:            gossip(x),
		Agreement:         agreement(x),
		ValueShare:        valueShare(x),
		Refusals:          refusals(x),
		Costs:             costs(x),
		Verdict:           check.JudgeIndex(x),
	}
	r.BidToEverywhere.Abandoned = abandoned
	r.ListSlowest(SlowestListed)
	for _, bid := range h.Bids {
		r.BidOutcomes[bid.Outcome]++
	}
	r.BidAnswer, r.BidAcknowledged = bidAnswers(x)
	r.GetHeader, r.ProposerHeader = headerTimes(x)
	r.GetPayload, r.Publish = deliveryTimes(x)
	r.Violations = r.Verdict.Violations
	r.Void = r.GeneratorLateness.P99 > voidLateness
	r.Targets = r.targets(x)
	return r
}

// ListSlowest sets how many of the slowest bids the report lists.
func (r *Report) ListSlowest(count int) { r.BidToEverywhere.Slowest = slowest(r.run, r.best, count) }

// WriteFile saves the report as JSON.
func (r *Report) WriteFile(path string) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644) //nolint:gosec // a report holds no secret
}

// Err is non-nil if a promise was violated. A missed target is not an error.
func (r *Report) Err() error {
	if r.Violations > 0 {
		return fmt.Errorf("violations of the promises: %d", r.Violations)
	}
	return nil
}

func slotsBidFor(x *evidence.Index) []uint64 {
	var slots []uint64
	for _, a := range x.Auctions() {
		if len(slots) == 0 || slots[len(slots)-1] != a.Key.Slot {
			slots = append(slots, a.Key.Slot)
		}
	}
	return slots
}

// ratio is nil if there is nothing to divide by.
func ratio[N int | float64](part, whole N) *float64 {
	if whole == 0 {
		return nil
	}
	return new(float64(part) / float64(whole))
}
