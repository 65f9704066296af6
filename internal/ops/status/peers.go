package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// Peer is what a relay knows to be amiss with another.
type Peer struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	Voter  bool   `json:"voter"`
	// Silent means that it has missed two roll calls in a row.
	Silent bool `json:"silent,omitempty"`
	// Mismatch says why no handshake with it succeeds, if its hellos arrive.
	Mismatch string `json:"mismatch,omitempty"`
	Report
}

// Report is a relay's answer to a roll call.
type Report struct {
	Terms config.Terms `json:"terms,omitempty"`
	// Problems are those that concern the whole co-op, and that gossip does not show.
	Problems Health `json:"problems,omitempty"`
}

// NewReport picks what the other relays should know.
func NewReport(terms config.Terms, health Health) Report {
	return Report{terms, slices.DeleteFunc(slices.Clone(health), func(p Problem) bool {
		return len(p.Stops) == 0 && !slices.Contains([]string{bidsRefused, bidsSlow, followerDown, diskSlow, linkLossy}, p.Check) && p.Subject != betweenRelays
	})}
}

// Mismatch words the failure of a peer's hello.
func Mismatch(m transport.Mismatch) string {
	if m.Theirs == m.Ours {
		return "the handshake fails, so the two rosters' names or identities, a peer key or the chain differ"
	}
	return fmt.Sprintf("the wire version is %d there, and %d here", m.Theirs, m.Ours)
}

func (f facts) peersThat(are func(Peer) bool) (names []string) {
	for _, p := range f.Peers {
		if are(p) {
			names = append(names, p.Name)
		}
	}
	return names
}

// peersBy groups the peers by what describe says of each, in order. It leaves out those of which it says nothing.
func (f facts) peersBy(describe func(Peer) string, each func(description string, names []string)) {
	groups := map[string][]string{}
	for _, p := range f.Peers {
		if description := describe(p); description != "" {
			groups[description] = append(groups[description], p.Name)
		}
	}
	for _, description := range slices.Sorted(maps.Keys(groups)) {
		each(description, groups[description])
	}
}

func (f facts) mismatchedIn(region string) bool {
	return slices.ContainsFunc(f.Peers, func(p Peer) bool { return p.Mismatch != "" && p.Voter && p.Region == region })
}

// isStranded reports whether the relay refuses for want of voters that it hears and cannot understand.
// The protocol's own reason would then send its operator to the firewall or the disk.
func (f facts) isStranded() bool {
	return f.refusal != nil && !f.inTouch() && slices.ContainsFunc(f.Regions, func(r Region) bool { return f.mismatchedIn(r.Name) })
}

func (f facts) peerMismatch(found report) {
	f.peersBy(func(p Peer) string { return p.Mismatch }, func(mismatch string, names []string) {
		found(mismatch, when(f.isStranded(), Jobs...), "this relay cannot talk to %s: %s", Some(names), mismatch)
	})
}

// followerDown leaves out the followers whose silence a dead link explains.
func (f facts) followerDown(found report) {
	for _, r := range f.Regions {
		silent := f.peersThat(func(p Peer) bool { return p.Region == r.Name && p.Silent && !p.Voter && p.Mismatch == "" })
		if len(silent) > 0 && f.inTouch() && !r.unreachable() && !r.Detoured {
			found(r.Name, nil, "no answer comes from %s in %s", Some(silent), r.Name)
		}
	}
}

func (f facts) settingsDiffer(found report) {
	keys := config.Terms{}
	maps.Copy(keys, f.Terms)
	for _, p := range f.Peers {
		maps.Copy(keys, p.Terms)
	}
	for _, history := range []string{"found_by", "left", "draft"} { // which differs from one version to the next
		delete(keys, history)
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		value := func(terms config.Terms) string { return cmp.Or(terms[key], "unset") }
		var others []string
		f.peersBy(func(p Peer) string {
			if p.Terms == nil || p.Terms[key] == f.Terms[key] {
				return ""
			}
			return value(p.Terms)
		}, func(value string, names []string) { others = append(others, value+" at "+Some(names)) })
		if len(others) > 0 {
			found(key, nil, "`%s` is %s here, but %s", key, value(f.Terms), list(others, "and"))
		}
	}
}

// peerTrouble is what other relays would report of themselves, as far as gossip and the roll call show it.
func (f facts) peerTrouble(found report) {
	var kinds []string
	for _, peer := range f.Peers {
		for _, p := range peer.Problems {
			kinds = append(kinds, p.Check)
		}
	}
	for _, check := range slices.Compact(slices.Sorted(slices.Values(kinds))) {
		if !f.Problems.Has(check) {
			found(check, nil, "%s is reported by %s", check, Some(f.peersThat(func(p Peer) bool { return p.Problems.Has(check) })))
		}
	}
	for _, skew := range f.SkewedClocks {
		if skew.isOut() {
			found(skew.Relay, nil, "the clock of %v", skew)
		}
	}
	for _, r := range f.Regions {
		// others counts the voters that lack something, apart from this one.
		others := func(able int, selfAble bool) int {
			if r.Name == f.Region && f.Voter && !selfAble {
				able++
			}
			return r.VotersUp - able
		}
		if n := others(r.VotersStoring, f.Disk.Writable); n > 0 {
			found(r.Name+" disks", nil, "the disk is full or failing at %s in %s", count(n, "voter"), r.Name)
		}
		if n := others(r.VotersPublishing, f.hasBeaconNode()); n > 0 {
			found(r.Name+" beacon nodes", nil, "no beacon node works at %s in %s", count(n, "voter"), r.Name)
		}
	}
}
