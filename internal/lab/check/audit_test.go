package check

import (
	"bytes"
	"compress/gzip"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

var (
	key       = history.Key{Slot: 1, Parent: history.Hash{1}}
	low, high = rank(1), rank(2)
	block     = history.Block{Slot: 1, BlockHash: high.BlockHash, Root: history.Hash{7}}
	content   = history.Hash{8}
	other     = history.Hash{99}
)

func rank(n byte) history.Rank {
	return history.Rank{Value: history.Value{31: n}, BlockHash: history.Hash{n}}
}

// at counts from the start of slot 1, which is 112 s after the epoch.
func at(ms int) history.Time { return history.Time(112_000+ms) * history.Time(time.Millisecond) }

func call(relay string, from, to int, outcome history.Outcome) history.Call {
	return history.Call{Relay: relay, Sent: at(from), Answered: at(to), Outcome: outcome}
}

func ask(relay string, ms int, kind history.AskKind, served history.Rank) history.Ask {
	return history.Ask{Call: call(relay, ms, ms+5, history.OK), Key: key, Kind: kind, Served: served, ServedParent: key.Parent}
}

func gossiped(served history.Rank) history.Offer {
	return history.Offer{At: at(0), Key: key, Served: served, Gossip: &history.Gossip{Limit: 1}}
}

func faulty(kind history.FaultKind, from, to int, relays ...string) history.Fault {
	return history.Fault{Kind: kind, Start: at(from), End: at(to), Relays: relays}
}

func feed(kind history.ChainEventKind, region string, ms int) history.ChainEvent {
	return history.ChainEvent{At: at(ms), Region: region, Kind: kind, Key: key}
}

// sound is one faultless slot on three relays. The high bid is acknowledged at -800 ms.
func sound() *history.History {
	h := new(history.History)
	far := map[string]time.Duration{"B": 100 * time.Millisecond, "C": 150 * time.Millisecond}
	h.Add(
		history.Run{
			Genesis: at(-12_000), SlotDuration: 12 * time.Second,
			Relays:   []history.Relay{{Name: "a", Region: "A", Voter: true}, {Name: "b", Region: "B", Voter: true}, {Name: "c", Region: "C", Voter: true}},
			Hardware: &history.Hardware{RoundTrips: map[string]map[string]time.Duration{"A": far}},
		},
		feed(history.Opened, "A", -9000), feed(history.Opened, "B", -9000), feed(history.Opened, "C", -9000),
		history.Bid{Call: call("a", -2000, -1800, history.OK), Key: key, Rank: low},
		history.Bid{Call: call("a", -1000, -800, history.OK), Key: key, Rank: high, Digest: history.Hash{5}, Content: content},
		history.Bid{Call: call("b", -500, -499, history.Outbid), Key: key, Rank: low},
		ask("a", -401, history.SameDate, high), ask("b", -401, history.SameDate, high),
		ask("c", -400, history.Proposer, high),
		ask("a", 0, history.Settled, high), ask("b", 0, history.Settled, high),
		history.Signing{At: at(-100), Block: block, Parent: key.Parent},
		history.Publication{At: at(200), Region: "B", Block: block, Content: content},
		history.Delivery{Call: call("b", 100, 1100, history.OK), Block: block, Reveal: true, Returned: block.BlockHash, Content: content},
		history.ReadBack{Call: call("c", 5000, 5100, history.OK), Slot: 1, BlockHash: high.BlockHash, Digest: history.Hash{5}},
		history.ReadBack{Call: call("c", 5000, 5100, "unknown_bid"), Slot: 1, BlockHash: high.BlockHash, Stranger: true},
	)
	return h
}

func judge(t *testing.T, h *history.History) *Audit {
	t.Helper()
	verdict, err := JudgeWithoutExcuses(h)
	if err != nil {
		t.Fatal(err)
	}
	return verdict
}

func adding(records ...history.Record) func(*history.History) {
	return func(h *history.History) { h.Add(records...) }
}

type record = history.History

// doctored lists changes to the sound history, and exactly the rules that each breaks when nothing is excused.
var doctored = []struct {
	name, breaks string
	doctor       func(*record)
}{
	{"nothing", "", func(*record) {}},
	{"an invalid bid is saved", "invalid_refused", adding(history.Bid{Call: call("a", 900, 1100, history.OK), Key: key, Rank: rank(3), Invalid: "corrupt"})},
	{"saved faster than the links allow", "durable", func(h *record) { h.Bids[0].Answered = at(-1950) }},
	{"saved with most disks failing", "durable", adding(faulty(history.FailingDisk, -1100, -700, "B", "C"))},
	{"saved with one disk failing", "", adding(faulty(history.FailingDisk, -1100, -700, "B"))},
	{"saved before slow disks sync", "durable", adding(history.Fault{Kind: history.SlowDisk, Start: at(-3000), Relays: []string{"all"}, Delay: time.Second})},
	{"saved with most relays dead", "durable", adding(faulty(history.Kill, -2100, -1700, "b", "c"))},
	{"a saved bid is denied", "read_back", func(h *record) { h.ReadBacks[0].Outcome, h.ReadBacks[1].Stranger = "unavailable", false }},
	{"a saved bid changes", "read_back", func(h *record) { h.ReadBacks[0].Digest = other }},
	{"a saved bid cannot be read", "read_back?", func(h *record) { h.ReadBacks[0].Outcome = "unavailable" }},
	{"outbid by nothing", "outbid_true", func(h *record) { h.Bids[2].Rank = rank(3) }},
	{"past before its slot", "best_acknowledged? past_slot_true", func(h *record) { h.Bids[2].Outcome = "past_slot" }},
	{"past with no later slot", "past_slot_true", adding(history.Bid{Call: call("a", 5000, 5001, "past_slot"), Key: key})},
	{"past after a later slot", "", adding(
		history.Bid{Call: call("a", 5000, 5001, "past_slot"), Key: key},
		history.ChainEvent{At: at(2000), Region: "B", Kind: history.Opened, Key: history.Key{Slot: 2, Parent: other}},
	)},
	{"a valid bid is blamed", "best_acknowledged? bid_not_blamed", func(h *record) { h.Bids[2].Outcome = "bad_payload" }},
	{"a top bid", "", adding(history.Top{Relay: "a", At: at(-800), Key: key, Rank: high})},
	{"a top bid that nobody made", "really_offered", adding(history.Top{Relay: "a", At: at(-800), Key: key, Rank: rank(3)})},
	{"stale at 400 ms", "fresh", func(h *record) { h.Asks[2].Served = low }},
	{"stale at 399 ms", "", adding(ask("c", -401, history.Probe, low))},
	{"stale within the clocks' error", "", func(h *record) { h.Asks[2].Served, h.Run.ClockUncertainty = low, time.Millisecond }},
	{"no bid", "fresh", func(h *record) { h.Asks[2].Outcome = history.NoBid }},
	{"stale after a wipe", "fresh", func(h *record) { h.Asks[2].Served = low; h.Add(faulty(history.Wipe, -700, -600, "c")) }},
	{"answers when cut off", "cut_off_refuses", adding(faulty(history.Partition, -801, -300, "c"))},
	{"answers just after a cut", "", adding(faulty(history.Partition, -799, -300, "c"))},
	{"answers when deaf", "cut_off_refuses", adding(history.Fault{Kind: history.Partition, Start: at(-801), End: at(-300), Relays: []string{"a", "b"}, OneWay: true})},
	{"answers through a third relay", "", adding(history.Fault{Kind: history.Partition, Start: at(-3000), Relays: []string{"c"}, Others: []string{"a"}})},
	{"another parent", "right_parent", func(h *record) { h.Asks[2].ServedParent = other }},
	{"a header that nobody bid", "really_offered", func(h *record) { h.Asks[2].Served = rank(3) }},
	{"its own feed's reorg", "abandoned_refused", adding(feed(history.Abandoned, "C", -600))},
	{"most feeds' reorg", "abandoned_refused", adding(feed(history.Abandoned, "A", 1500), feed(history.Abandoned, "B", 1500), ask("c", 2000, history.Probe, high))},
	{"a reorg back", "", adding(feed(history.Abandoned, "C", -900), feed(history.Revived, "C", -500))},
	{"a reorg that never was", "abandoned_true", func(h *record) { h.Asks[2].Outcome = "abandoned_parent" }},
	{"another feed's reorg", "", func(h *record) {
		h.Asks[2].Outcome = "abandoned_parent"
		h.Add(feed(history.Abandoned, "A", -410), feed(history.Revived, "A", -398))
	}},
	{"another payload", "exact_payload", func(h *record) { h.Deliveries[0].Returned = other }},
	{"other blobs", "exact_payload", func(h *record) { h.Deliveries[0].Content = other }},
	{"other blobs are published", "exact_payload", func(h *record) { h.Publications[0].Content = other }},
	{"a served bid is unknown", "delivered? block_not_blamed", adding(history.Delivery{Call: call("b", 150, 160, "unknown_bid"), Block: block})},
	{"a late payload", "delivered?", func(h *record) { h.Deliveries[0].Answered++ }},
	{"the second starts with the slot", "", func(h *record) { h.Deliveries[0].Call = call("b", -50, 1000, history.OK) }},
	{"an envelope follows the chain", "", func(h *record) { h.Signings[0].OnChain = at(100) }},
	{"a late envelope", "revealed?", func(h *record) { h.Signings[0].OnChain, h.Publications[0].At = at(50), at(1051) }},
	{"no envelope", "revealed?", func(h *record) { h.Signings[0].OnChain, h.Publications, h.Deliveries = at(50), nil, nil }},
	{"a retry restarts no clock", "delivered?", adding(history.Delivery{Call: call("b", 50, 60, "unavailable"), Block: block})},
	{"no payload", "delivered?", func(h *record) { h.Deliveries[0].Outcome = history.NoAnswer }},
	{"no payload from a dead relay", "", func(h *record) {
		h.Deliveries[0].Outcome = history.NoAnswer
		h.Add(faulty(history.Kill, 500, 900, "b"))
	}},
	{"no payload with a wrong clock", "delivered?", func(h *record) {
		h.Deliveries[0].Outcome = "too_late"
		h.Add(faulty(history.ClockOffset, 0, 2000, "b"))
	}},
	{"two winners after the bidding", "fresh settled_agreement", func(h *record) { h.Asks[3].Served = low }},
	{"two winners for one moment", "burst_agreement", func(h *record) { h.Asks[0].Served = low }},
	{"a slow header", "prompt?", func(h *record) { h.Asks[2].Answered = at(-199) }},
	{"a stranger reads a bid", "published_first", func(h *record) { h.ReadBacks[1].Outcome = history.OK }},
	{"a forged block", "signed_first", func(h *record) { h.Signings[0].Forged = true }},
	{"published before it is signed", "signed_first", func(h *record) { h.Signings[0].At = at(300) }},
	{"published before its slot", "in_time", func(h *record) { h.Publications[0].At = at(-50) }},
	{"revealed though rejected", "delivered? published_first", func(h *record) { h.Publications[0].Rejected = "invalid" }},
	{"revealed before it is published", "delivered? published_first", func(h *record) { h.Publications[0].At = at(1200) }},
	{"a late block is published", "in_time", func(h *record) {
		h.Deliveries[0].Call, h.Publications[0].At = call("b", 3501, 3700, history.OK), at(3600)
	}},
	{"an invalid block gets its envelope", "withheld in_time", func(h *record) { h.Run.GloasSlot, h.Signings[0].Invalid = new(uint64), "invalid" }},
	{"a block does not repay the stake", "stake_repaid", adding(history.Debt{Block: block, Owed: high.Value, Paid: low.Value})},
	{"stake is bid after a miss", "stake_stops", adding(history.Debt{Block: block, Owed: high.Value, Dropped: true}, history.Debt{Block: history.Block{Slot: 2}})},
	{"stake is bid after a resume", "", adding(
		history.Debt{Block: block, Owed: high.Value, Dropped: true}, history.Debt{Block: history.Block{Slot: 2}},
		history.Resume{Call: call("a", 9000, 9100, history.OK), Missed: 1},
	)},
	{"two blocks of one payload", "one_block", func(h *record) {
		twin := block
		twin.Root = other
		h.Add(history.Signing{At: at(0), Block: twin}, history.Publication{At: at(300), Region: "A", Block: twin})
	}},
	{"a streamed bid with a flaw", "sound_offers", adding(history.Offer{At: at(0), Key: key, Served: high, Flaw: "bad signature"})},
	{"a streamed bid that nobody sent", "sound_offers", adding(history.Offer{At: at(0), Key: key, Served: rank(3)})},
	{"a stale streamed bid", "sound_offers", adding(history.Offer{Since: at(-400), At: at(0), Key: key, Served: low})},
	{"too many gossiped bids", "gossip_limit", adding(gossiped(low), gossiped(high))},
	{"one bid gossiped twice", "", adding(gossiped(low), gossiped(low))},
	{"a bad signature", "right_parent", func(h *record) { h.Asks[2].Outcome = history.BadAnswer }},
}

// broken lists the rules that a verdict finds violated. One that was only missed has a question mark.
func broken(v *Verdict) (names []string) {
	for _, promise := range v.Promises {
		for _, check := range promise.Checks {
			if check.wrong() > 0 {
				names = append(names, check.Name)
			} else if check.Violations > 0 {
				names = append(names, check.Name+"?")
			}
		}
	}
	return names
}

func TestWithNoExcusesDoctoredRecordsBreakExactlyTheirRules(t *testing.T) {
	var everBroken []string
	for _, test := range doctored {
		h := sound()
		test.doctor(h)
		verdict := judge(t, h)
		got := strings.Join(broken(verdict.Verdict), " ")
		if got != test.breaks {
			t.Errorf("%s broke %q, want %q\n%s", test.name, got, test.breaks, verdict.Text(1))
		}
		everBroken = append(everBroken, strings.Fields(strings.ReplaceAll(got, "?", ""))...)
	}
	for _, rules := range plainRules {
		for _, rule := range rules {
			if !slices.Contains(everBroken, rule.name) {
				t.Errorf("no doctored record breaks %s", rule.name)
			}
		}
	}
}

func TestTimeWithoutService(t *testing.T) {
	h := sound()
	h.Asks[2].Outcome, h.Deliveries[0].Outcome = "unavailable", "unavailable"
	for _, relay := range []string{"a", "b"} {
		for _, ms := range []int{1000, 1250} {
			h.Add(history.Ask{Call: call(relay, ms, ms+1, "unavailable"), Key: key})
		}
	}
	h.Add(faulty(history.Kill, 900, 1300, "b"), ask("c", 1100, history.Probe, high))
	verdict := judge(t, h)
	headers := verdict.Services[1]
	if headers.Failed != 5 || headers.Denied["unavailable"] != 3 {
		t.Errorf("%d failed and %v were denied, want 5 and 3", headers.Failed, headers.Denied)
	}
	if longest := headers.Relays[0]; longest.Where != "a" || longest.Length != 250*time.Millisecond {
		t.Errorf("the longest outage is %+v, want 250 ms at a", longest)
	}
	if len(headers.Network) != 2 || headers.Network[0].Length != 0 {
		t.Errorf("the network's outages are %+v, want the two moments at which a and b both refused", headers.Network)
	}
	if !slices.Equal(verdict.Headless, []uint64{1}) || !slices.Equal(verdict.Blockless, []uint64{1}) {
		t.Errorf("no header in %v and no block in %v, want slot 1 in both", verdict.Headless, verdict.Blockless)
	}
}

func TestFaultsFromText(t *testing.T) {
	const cut = "# c is cut off from -1 s to -0.3 s\npartition 111 111.7 C a,b\n"
	for slack, want := range map[time.Duration]int{50 * time.Millisecond: 1, 250 * time.Millisecond: 0} {
		h := sound()
		if err := h.AddFaults(cut, slack); err != nil {
			t.Fatal(err)
		}
		if wrong := judge(t, h).Wrong(); wrong != want {
			t.Errorf("%d wrong answers with %v of slack, want %d", wrong, slack, want)
		}
	}
	for _, bad := range []string{"kill 1 2", "boil 1 2 a", "kill soon 2 a", "kill 2 1 a", "kill 1 - nobody"} {
		h := sound()
		err := h.AddFaults(bad, 0)
		if err == nil {
			_, err = JudgeWithoutExcuses(h)
		}
		if err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func TestOnlyALastLineMayBeTorn(t *testing.T) {
	const line = `{"ask":{"relay":"a"}}`
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, _ = zipper.Write([]byte(line + "\n" + line))
	_ = zipper.Close()
	for _, test := range []struct {
		name, text  string
		asks        int
		torn, fails bool
	}{
		{"whole.gz", zipped.String(), 2, false, false},
		{"torn", line + "\n" + line[:9], 1, true, false},
		{"damaged", line[:9] + "\n" + line + "\n", 0, false, true},
	} {
		path := filepath.Join(t.TempDir(), test.name)
		if err := os.WriteFile(path, []byte(test.text), 0o600); err != nil {
			t.Fatal(err)
		}
		h := new(history.History)
		err := h.ReadFile(path)
		if torn := errors.Is(err, history.ErrTorn); torn != test.torn || (err != nil && !torn) != test.fails || len(h.Asks) != test.asks {
			t.Errorf("%s: %d asks, torn %v, error %v", test.name, len(h.Asks), torn, err)
		}
	}
}

func TestEachAnswerMustFitTermsThatMayHaveBoundItsSlot(t *testing.T) {
	const early, binding, racing = -30_000, -24_200, -20_000
	const usual, rival = 0, 2
	trusting := func(ms int, outcome history.Outcome, builder byte) history.Terms {
		return history.Terms{Call: call("a", ms, ms+100, outcome), Auctions: []history.Key{key}, Trusted: []history.PublicKey{{builder}}}
	}
	rivals := func(outcome history.Outcome) history.Bid {
		b := history.Bid{Call: call("b", -5000, -4900, outcome), Key: key, Rank: rank(9), Secured: true, Invalid: history.InvalidBlock}
		b.Builder = history.PublicKey{rival}
		return b
	}
	wary := history.Terms{Call: call("a", early, early, history.OK), Auctions: []history.Key{key}, Filtered: true, SimulatedOnly: true}
	list := history.AddressList{Call: wary.Call, Builders: []history.PublicKey{{rival}}}
	for name, c := range map[string]struct {
		records []history.Record
		broken  bool
	}{
		"kept":                  {[]history.Record{trusting(binding, history.OK, usual), rivals(history.UntrustedBuilder)}, false},
		"ignored":               {[]history.Record{trusting(binding, history.OK, rival)}, true},
		"too late to be sure":   {[]history.Record{trusting(racing, history.OK, rival)}, false},
		"undone by a failure":   {[]history.Record{trusting(early, "unavailable", usual), trusting(binding, history.OK, rival)}, true},
		"never asked for":       {[]history.Record{rivals(history.UntrustedBuilder)}, true},
		"filtered":              {[]history.Record{wary, list, rivals(history.ListedAddress)}, false},
		"filtered with no list": {[]history.Record{wary, rivals(history.ListedAddress)}, true},
		"served a pledge":       {[]history.Record{wary, rivals("simulation_failed"), ask("a", -4950, history.Probe, rank(9))}, true},
	} {
		h := sound()
		h.Add(c.records...)
		verdict, err := JudgeWithoutExcuses(h)
		require.NoError(t, err)
		require.Equal(t, c.broken, verdict.Check("terms_kept").Violations > 0, name)
	}
}
