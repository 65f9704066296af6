package sim

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// mutant is the protocol with one rule taken out.
type mutant struct {
	rule     string
	breaks   Property
	file     string
	old, new string
}

var mutants = []mutant{
	{
		"a quorum has most voters of each region", Fresh, "roster/roster.go",
		"return r.Count(region, in) > len(r.voters[region])/2", "return r.Count(region, in) > 0",
	},
	{
		"a poll hears most voters of the region", Fresh, "freshness/freshness.go",
		"most := len(t.roster.Voters(region))/2 + 1", "most := 1",
	},
	{
		"forwarding ignores tips", Fresh, "node/gossip.go",
		"state.Steps = append(state.Steps, n.describeStep(step))",
		"if n.whyNotServe(l.key) != abandoned { state.Steps = append(state.Steps, n.describeStep(step)) }",
	},
	{
		"forwarding ignores clocks", Fresh, "node/gossip.go",
		"state.Steps = append(state.Steps, n.describeStep(step))",
		"if step.Reveal <= n.networkTime { state.Steps = append(state.Steps, n.describeStep(step)) }",
	},
	{
		"an acknowledgement needs a quorum of votes", Fresh, "node/launch.go",
		"la.record.stored && n.roster.IsQuorum(la.votes.counts(n.now))", "la.record.stored",
	},
	{
		"an acknowledgement needs most regions to hold the bid", Durable, "node/launch.go",
		"la.record.stored && n.roster.IsQuorum(la.votes.counts(n.now))", "n.roster.IsQuorum(la.votes.counts(n.now))",
	},
	{
		"a vote expires", Fresh, "node/vote.go",
		"return voted && now-at < voteLifetime", "return voted && at <= now",
	},
	{
		"a poll counts from when it left", Fresh, "node/gossip.go",
		"n.recoverFrom(from.peer, state)",
		"if at := slices.Index(n.gossip.neighbours, from.peer); at >= 0 { n.gossip.replies[at].At = n.now }\nn.recoverFrom(from.peer, state)",
	},
	{
		"a pull counts from when it left", Fresh, "node/gossip.go",
		"n.freshness.Adopt(state.Freshness, state.Asked.At)", "n.freshness.Adopt(state.Freshness, n.now)",
	},
	{
		"a reply carries every register", Fresh, "node/gossip.go",
		"state.Steps = append(state.Steps, n.describeStep(step))",
		"if l == n.window.lots[len(n.window.lots)-1] { state.Steps = append(state.Steps, n.describeStep(step)) }",
	},
	{
		"freshness moves only after the merge", Fresh, "node/gossip.go",
		"for _, opening := range state.Openings {", "n.freshness.Adopt(state.Freshness, state.Asked.At)\nfor _, opening := range state.Openings {",
	},
	{
		"a deadline outranks the reveal time", Fresh, "node/vote.go",
		"Deadline: n.freshness.Majority(l.key.Slot) + maxStaleness", "Deadline: forever / 2",
	},
	{
		"a step inherits the deadlines of those it replaces", Fresh, "register/register.go",
		"step.Deadline = min(step.Deadline, held.Deadline)", "",
	},
	{
		"every start is a recovery", Fresh, "node/recovery.go",
		"startedAt: now, floor: noSlot,", "startedAt: now, floor: 0,",
	},
	{
		"recovery waits out old votes", Fresh, "node/recovery.go",
		"= voteLifetime + voteLifetime/20", "= 0",
	},
	{
		"a cold start waits for every voter in reach", Fresh, "node/rollcall.go",
		"rollCallPatience = 500 * time.Millisecond", "rollCallPatience = 0",
	},
	{
		"a denial needs word from every voter", Denied, "node/search.go",
		"len(s.denials) < len(n.roster.AllVoters())",
		"!n.roster.IsQuorum(func(voter roster.RelayID) bool { _, denied := s.denials[voter]; return denied })",
	},
	{
		"a region has more than one holder", Delivered, "roster/roster.go",
		"int { return len(r.voters[region])/2 + 1 }", "int { return 1 }",
	},
	{
		"a region has more than two holders, if it has the voters", Delivered, "roster/roster.go",
		"int { return len(r.voters[region])/2 + 1 }", "int { return min(2, len(r.voters[region])) }",
	},
	{
		"a release needs a claim", OneBlock, "node/deliver.go",
		"case !d.claimed:", "case !d.claimed && d.late:",
	},
	{
		"a claim needs a quorum", OneBlock, "node/deliver.go",
		"d.claimed = n.roster.IsQuorum(d.votes.counts(n.now))", "d.claimed = len(d.votes) > 1",
	},
	{
		"a recovering voter grants no claim", OneBlock, "node/claim.go",
		"if !n.mayVote(m.Slot) {", "if m.Slot < n.window.oldest {",
	},
	{
		"recovery restores claims", OneBlock, "node/gossip.go",
		"n.mergeClaim(claimed)", "_ = claimed",
	},
	{
		"a roster refuses the slots that it may have handed over", Fresh, "node/handover.go",
		"return slot < n.handover.first || n.fenced(slot)", "return slot < n.handover.first",
	},
	{
		"a handover needs a quorum of pledges", OneRoster, "node/handover.go",
		"return p.Pact.ProposedIn == h.pact.Round && p.Untouched <= slot", "return true",
	},
	{
		"gossip carries the pact", Fresh, "node/gossip.go",
		"n.mergePact(state.Pact)", "",
	},
	{
		"a parent that may be abandoned is not served", Abandoned, "tips/tips.go",
		"return Disputed", "return Live",
	},
}

// apply returns the path of the mutant's file, and its text with the rule removed.
func (m mutant) apply(t *testing.T) (path, mutated string) {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("..", "..", "core", m.file))
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), m.old), "%q: point the mutant at where the rule now is in %s", m.rule, m.file)
	return path, strings.Replace(string(source), m.old, m.new, 1)
}

func TestMutantsStillApply(t *testing.T) {
	for _, m := range mutants {
		m.apply(t)
	}
}
