package beacon

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"regexp"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The Beacon API has no codes for why a block was refused, so these are the clients' own words.
var (
	saysInvalidPayload = regexp.MustCompile(`(?i)RejectedByExecutionEngine|EXECUTION_ENGINE_INVALID|INVALID\w* payload from execution engine|invalid execution payload|execution payload is invalid`)
	saysEquivocation   = regexp.MustCompile(`(?i)equivoc|slashable|repeat_?proposal|proposer has already been seen`)
	// The other words for an equivocation may be said of the same block, while a node imports it.
	saysRival     = regexp.MustCompile(`(?i)equivoc|slashable`)
	saysDuplicate = regexp.MustCompile(`(?i)duplicate|already`)
	// Nimbus says this of an envelope that it has broadcast, and not imported.
	saysNotAdded = regexp.MustCompile(`envelope failed to add to the chain`)
	// Lighthouse says this of one that has passed its engine and been broadcast, while it lacks some of the blobs' columns.
	saysBroadcast = regexp.MustCompile(`was broadcast but not fully imported`)
	// Prysm calls any second block of a slot an equivocation, even the same one, and does not import it.
	saysSlotFilled = regexp.MustCompile(`already exists in fork choice`)
	// namesRequest matches the words for what was sent, which say nothing of what is wrong with it.
	namesRequest = regexp.MustCompile(`(?i)consensus.{0,3}and.{0,3}equivocation|execution.?payload.?(envelope|bid)`)
	// Most clients send no body with a success, and Nimbus sends the status again.
	saysSuccess = regexp.MustCompile(`^(|null|\{\}|\{\s*"code":\s*"?200\b.*\})$`)
)

func isBare(body []byte) bool { return saysSuccess.Match(bytes.TrimSpace(body)) }

func (e *statusError) says(words *regexp.Regexp) bool {
	return words.MatchString(namesRequest.ReplaceAllString(e.message, "request"))
}

// blamesPayload allows for Prysm, which says so with 500, and Lighthouse, which says so of an envelope with 202.
func (e *statusError) blamesPayload() bool {
	return (e.refuses() || e.status == http.StatusInternalServerError || e.status == http.StatusAccepted) && e.says(saysInvalidPayload)
}

func (e *statusError) refuses() bool { return e.status == http.StatusBadRequest }

// judge reads any answer to a block but a bare 200. None is proof: 202 may be for a duplicate, for a block that
// failed validation, or for one that the node has not looked at, and 400 may be for a duplicate too. So may 500.
// Whatever the answer, what the node holds decides.
func (n *node) judge(ctx context.Context, root auction.Hash, answer *statusError) auction.Verdict {
	filled := answer.says(saysSlotFilled)
	if answer.says(saysEquivocation) && !filled {
		if answer.says(saysRival) {
			n.accused.Store(&root)
		}
		if n.withheld.Store(&root); answer.refuses() {
			return auction.Rejected
		}
	} else if answer.blamesPayload() {
		return auction.InvalidPayload
	}
	held, err := n.header(ctx, root.String())
	switch found := err == nil && held.root == root; {
	case found && n.provesPublic(held):
		return auction.Broadcast
	case found:
		return auction.Held
	case filled && answer.refuses() && hasStatus(err, http.StatusNotFound):
		return auction.Rejected
	case answer.status == http.StatusAccepted && answer.message == "" && hasStatus(err, http.StatusNotFound) && !n.mayBe("grandine") && n.checkSynced(ctx) == nil:
		return auction.Dropped // Grandine says the same of a block that it has not looked at
	}
	return answer.unconfirmed(err)
}

// unconfirmed judges an answer about something that a look-up has then failed to find.
func (e *statusError) unconfirmed(lookup error) auction.Verdict {
	switch {
	case e.status == http.StatusAccepted || e.says(saysDuplicate) || e.refuses() && !hasStatus(lookup, http.StatusNotFound):
		return auction.Unproven
	case e.refuses():
		return auction.Rejected
	}
	return auction.Unreachable
}

// provesPublic reports whether a block that the node holds is valid, and came by gossip or left by it.
// Grandine imports blocks that it has not broadcast.
func (n *node) provesPublic(held header) bool {
	return held.canonical && !held.optimistic && !n.peerless.Load() && !n.mayBe("grandine") && !n.calledEquivocation(held.root)
}

// neverVouches is false of a test chain's node, which may be its only one.
func (n *node) neverVouches() bool { return !n.unsafe && n.mayBe("grandine") }

func (n *node) calledEquivocation(root auction.Hash) bool {
	withheld := n.withheld.Load()
	return withheld != nil && *withheld == root
}

// Accuses reports whether some node has said that a block's proposer signed another.
func (c *Client) Accuses(root auction.Hash) bool {
	return slices.ContainsFunc(c.feeds, func(f *feed) bool {
		accused := f.node.accused.Load()
		return accused != nil && *accused == root
	})
}

func hasStatus(err error, status int) bool {
	answer, ok := errors.AsType[*statusError](err)
	return ok && answer.status == status
}
