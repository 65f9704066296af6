package doctor

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/directory"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/relay"
)

// longestLink leaves a round of gossip within the 400 ms for which a header is fresh.
const longestLink status.Millis = 350

// clockTolerance is widened by a quarter of the round trip, since routes can be lopsided.
const clockTolerance status.Millis = 4

func (e *exam) checkPeers(ctx context.Context, network *eth.Network) {
	var links []status.Link
	var err error
	switch {
	case e.running != nil && e.running.Started:
		err = status.Fetch(ctx, e.setup.Relay.AdminListen, "/links", &links)
	case e.running == nil && network != nil:
		links, err = relay.ProbeLinks(ctx, e.setup, network)
	default:
		e.warn("links", "not checked: relays shake hands only once they know their chain", "get a beacon node answering first")
		return
	}
	if err != nil {
		e.fail("links", err.Error(), "stop what holds the port, or change peer_listen")
		return
	}
	e.judgeLinks(links)
	e.judgeClocks(slices.DeleteFunc(links, func(l status.Link) bool { return !l.Answered }))
}

func (e *exam) judgeLinks(links []status.Link) {
	members := directory.OnDisk(e.setup).Home
	answered := map[roster.RelayID]bool{e.setup.Self.ID: true}
	near := map[roster.RelayID]bool{e.setup.Self.ID: true}
	var silent, far []string
	var longest status.Millis
	known := members.WithJoiners(e.setup.Roster)
	for _, l := range links {
		name := l.Relay
		if i := slices.IndexFunc(known, func(m config.Member) bool { return m.ID == l.ID || l.ID == 0 && m.Name == l.Relay }); i >= 0 {
			answered[known[i].ID], name = l.Answered, describe(known[i])
			near[known[i].ID] = l.RoundTrip <= longestLink
		}
		if l.RoundTrip > longestLink {
			far = append(far, fmt.Sprintf("%s in %s", name, l.RoundTrip))
		}
		if longest = max(longest, l.RoundTrip); !l.Answered {
			silent = append(silent, name)
		}
	}
	finding := "no answer from " + strings.Join(silent, ", ")
	fix := fmt.Sprintf("check that they run, on the same roster and chain, and that UDP passes both ways between them and %s", describe(e.setup.Self))
	if i := slices.IndexFunc(links, func(l status.Link) bool { return l.Mismatch != "" }); i >= 0 {
		finding += fmt.Sprintf("\n%s is in reach, but %s", links[i].Relay, links[i].Mismatch)
		fix = "run the same release and roster on every relay"
	}
	switch {
	case len(silent) == 0 && len(far) > 0 && !e.seated(members).IsQuorum(func(id roster.RelayID) bool { return near[id] }):
		e.fail("links", "most regions are too far for a header to be fresh: "+strings.Join(far, ", "), fmt.Sprintf("run this relay within %s there and back of most regions", longestLink))
	case len(silent) == 0:
		e.pass("links", fmt.Sprintf("all %d peers answer, the farthest in %s", len(links), longest))
	case e.seated(members).IsQuorum(func(id roster.RelayID) bool { return answered[id] }):
		e.warn("links", finding, fix)
	default:
		e.fail("links", "most regions are out of reach: "+finding, fix)
	}
}

// seated returns the roster with the voters that a running relay says it has.
func (e *exam) seated(members *config.Roster) *roster.Roster {
	if e.running != nil && len(e.running.Roster.Voters) > 0 {
		if file, err := members.WithVoting(e.running.Roster.Voters); err == nil {
			return file.Members
		}
	}
	return members.Members()
}

func describe(m config.Member) string { return fmt.Sprintf("%s (%s)", m.Name, m.Address) }

// judgeClocks measures each clock against the median, so that it blames the odd one out.
func (e *exam) judgeClocks(links []status.Link) {
	if len(links) == 0 {
		return
	}
	clocks := append([]status.Link{{Relay: e.setup.Self.Name}}, links...)
	slices.SortStableFunc(clocks, func(a, b status.Link) int { return cmp.Compare(a.Ahead, b.Ahead) })
	median := clocks[len(clocks)/2]
	var out []string
	for _, clock := range clocks {
		if ahead := clock.Ahead - median.Ahead; max(ahead, -ahead) > clockTolerance+(clock.RoundTrip+median.RoundTrip)/4 {
			out = append(out, status.Skew{Relay: clock.Relay, Ahead: ahead}.String())
		}
	}
	if len(out) > 0 {
		e.warn("clocks", strings.Join(out, ", "), "run chrony or another NTP client on that machine")
	} else {
		e.pass("clocks", fmt.Sprintf("%d clocks agree", len(clocks)))
	}
}
