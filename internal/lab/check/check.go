// Package check judges a recorded history against Tollgate's promises. It sees
// only what clients saw, and convicts only on what the records prove.
package check

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// rule is one check. It passes or fails every case that the history lets it judge.
type rule struct {
	name  string
	claim string
	judge func(*evidence.Index, *Check)
}

// promises lists the rules under each promise. The first is the promise's core:
// with no case for it, the promise is untested whatever the others found.
var promises = []struct {
	name, claim string
	rules       []rule
}{
	{"P1", "no acknowledged bid is lost", []rule{
		{"read_back", "acknowledged bids read back byte for byte", readBack},
		{"durable", "no acknowledgement without a majority of regions", durable},
		{"invalid_refused", "invalid bids are never acknowledged", invalidRefused},
		{"outbid_true", "an outbid bid had a better one ahead of it", outbidTrue},
		{"best_acknowledged", "a relay with a working quorum takes its best timely bid", bestAcknowledged},
		{"progress", "the majority side keeps taking bids", progress},
	}},
	{"P2", "a header is never stale", []rule{
		{"fresh", "headers match every bid acknowledged 400 ms earlier", fresh},
		{"cut_off_refuses", "a relay cut off from the majority refuses", cutOffRefuses},
	}},
	{"P3", "only the requested, live parent is served", []rule{
		{"right_parent", "headers are well formed and on the requested parent", rightParent},
		{"really_offered", "every header and top bid is a bid of that auction, valid or within collateral", reallyOffered},
		{"sound_offers", "every streamed or gossiped bid is a valid bid of that auction", soundOffers},
		{"abandoned_refused", "requests on an abandoned parent are refused", abandonedRefused},
	}},
	{"P4", "a signed header's payload is delivered", []rule{
		{"delivered", "majority-side relays deliver within 1 s", delivered},
		{"revealed", "a block seen on the chain gets its envelope within 1 s", revealed},
		{"exact_payload", "the payload is the one that was bid", exactPayload},
		{"stake_repaid", "the stake owes no more than its blocks paid, unless a fault explains it", stakeRepaid},
		{"balances", "each winner executes, and leaves the wallet and the proposers what was promised", balances},
		{"gossip_limit", "relays together gossip no more bids than the builder may", gossipLimit},
		{"stake_stops", "no stake is bid after a loss, until an operator resumes", stakeStops},
	}},
	{"P5", "every relay names the same winner, promptly", []rule{
		{"settled_agreement", "one winner 400 ms after the last bid was answered", settledAgreement},
		{"burst_agreement", "one winner for each date in the burst", burstAgreement},
		{"keeps_serving", "a relay with a working quorum does not go on refusing", keepsServing},
		{"answered", "99% of header requests are answered within 200 ms", answered},
		{"back_in_service", "a restarted relay answers within 3 s", backInService},
		{"closes_on_time", "no bid is taken after the closing time", closesOnTime},
	}},
	{"P6", "payloads stay secret, and one block is released a slot", []rule{
		{"one_block", "at most one block is released per slot", oneBlock},
		{"signed_first", "only blocks that the proposer signed are released", signedFirst},
		{"withheld", "a late or invalid block gets no envelope, nor an equivocated one without 80% of the votes", withheld},
		{"published_first", "no payload is revealed before it is published", publishedFirst},
	}},
	{"P7", "a replaced bid is not served", []rule{
		{"replaced_gone", "no bid is served 400 ms after its replacement was answered", replacedGone},
		{"stored_stands", "a stored bid counts until its builder replaces it", storedStands},
		{"gossip_is_firm", "no replaceable bid is gossiped", gossipIsFirm},
	}},
	{"P8", "a proposer's terms are kept", []rule{
		{"terms_kept", "every relay judges an auction by the same terms, which are its proposer's", termsKept},
	}},
	{"P9", "an invalid bid costs no more than its builder's collateral", []rule{
		{"failed_gone", "no bid is served 400 ms after it has failed, or for 2 s with no verdict", failedGone},
		{"privilege_ends", "once a served bid has failed, its builder's are simulated first", privilegeEnds},
		{"one_loss", "a builder's collateral is spent in one slot at most", oneLoss},
	}},
	{"P10", "no leaf of the builder's key signs two messages", []rule{
		{"one_message", "each leaf that a node or a client saw has signed one message", oneMessage},
	}},
}

// plainRules are judged only with no excuses, since a wrong clock or a stalled feed can break them.
var plainRules = map[string][]rule{
	"P1": {
		{"past_slot_true", "a slot is called past only once it has begun and a later one is announced", pastSlotTrue},
		{"bid_not_blamed", "a valid bid is never called malformed, forged or invalid", bidNotBlamed},
	},
	"P3": {{"abandoned_true", "a parent that every feed has is never called abandoned", abandonedTrue}},
	"P4": {{"block_not_blamed", "a good block is never called unknown, forged or an equivocation", blockNotBlamed}},
	"P5": {{"prompt", "the 99th percentile of all header requests is within 200 ms", prompt}},
	"P6": {{"in_time", "no payload leaves before its slot, or for a late or invalid block", inTime}},
}

// Judge checks every promise.
func Judge(h *history.History) *Verdict { return JudgeIndex(evidence.New(h)) }

// JudgeIndex is Judge for a history that is already indexed.
func JudgeIndex(x *evidence.Index) *Verdict {
	verdict := new(Verdict)
	var lenient *evidence.Index
	if x.NoExcuses {
		lenient = evidence.New(x.History)
	}
	for _, p := range promises {
		if p.name == "P7" && !slices.ContainsFunc(x.Bids, evidence.Replaceable) || p.name == "P8" && !hasTerms(x) ||
			p.name == "P9" && !slices.ContainsFunc(x.Bids, func(b *history.Bid) bool { return b.Secured }) || p.name == "P10" && len(x.Leaves) == 0 {
			continue
		}
		promise := Promise{Name: p.name, Claim: p.claim, Status: Held}
		rules := p.rules
		if x.NoExcuses {
			rules = slices.Concat(rules, plainRules[p.name])
		}
		for i, r := range rules {
			check := r.apply(x)
			if x.NoExcuses && i < len(p.rules) {
				check = worse(check, r.apply(lenient))
			}
			promise.Checks = append(promise.Checks, check)
			promise.Violations += check.Violations
		}
		if promise.Violations > 0 {
			promise.Status = Violated
		} else if promise.core(x).Judged == 0 {
			promise.Status = NoEvidence
		}
		verdict.Promises = append(verdict.Promises, promise)
		verdict.Violations += promise.Violations
	}
	return verdict
}

func (r rule) apply(x *evidence.Index) Check {
	check := Check{Name: r.name, Claim: r.claim}
	r.judge(x, &check)
	return check
}

// worse is needed since a rule that judges a share of its cases, or only the first, can pass for having more of them.
func worse(strict, lenient Check) Check {
	if strict.Violations == 0 && lenient.Violations > 0 || strict.wrong() == 0 && lenient.wrong() > 0 {
		return lenient
	}
	return strict
}

// core returns the rule that shows a promise to have been tested. Relays settle once the best bid is acknowledged,
// which a replaceable one never is. So with those, all that P5 promises is one winner for each date.
func (p *Promise) core(x *evidence.Index) *Check {
	if p.Name == "P5" && p.Checks[0].Judged == 0 && slices.ContainsFunc(x.Bids, evidence.Replaceable) {
		return &p.Checks[1]
	}
	return &p.Checks[0]
}
