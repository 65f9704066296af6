package status

import (
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
	"github.com/tollgate-relay/tollgate/internal/records/builders"
)

func healthy() Status {
	s := Status{
		Name: "ada", Network: "coop", Region: "eu", Voter: true, Started: true, Time: time.Unix(1e9, 0),
		Slot: 7, CurrentSlot: 6, Staleness: new(Millis(90)), Validators: 9,
		BeaconNodes: []beacon.NodeStatus{{URL: "http://node", Connected: true, Slot: 7}},
		Simulators:  []blocksim.NodeStatus{{URL: "http://reth"}},
		Builders:    Builders{Summary: builders.Summary{Listed: 1}},
		Disk:        Disk{Writable: true, FreeBytes: 300e9, BytesPerDay: 10e9, MeasuredSeconds: day.Seconds(), Fills: true, LastsSeconds: new(30 * day.Seconds())},
	}
	for _, name := range []string{"eu", "us", "tokyo"} {
		s.Regions = append(s.Regions, Region{Name: name, Fresh: true, Staleness: s.Staleness, Voters: 3, VotersUp: 3, VotersStoring: 3, VotersPublishing: 3})
	}
	return s
}

func loseBeaconNode(s *Status) {
	s.BeaconNodes[0] = beacon.NodeStatus{Problem: "it is syncing"}
	s.Regions[0].VotersPublishing--
}

func TestEachFaultHasItsProblemsAndNoOthers(t *testing.T) {
	bids, unseen := []Job{TakeBids}, Checks()
	for name, c := range map[string]struct {
		fault   func(*Status)
		refusal error
		checks  []string
		stops   []Job
	}{
		"none":                        {fault: func(*Status) {}},
		"a few lost packets":          {fault: func(s *Status) { s.Regions[1].Fresh, s.Regions[1].Staleness = false, new(Millis(600)) }},
		"a block missed on chain":     {fault: func(s *Status) { s.CurrentSlot = 8 }},
		"retention will make room":    {fault: func(s *Status) { s.Disk.Fills, *s.Disk.LastsSeconds = false, 3600 }},
		"listed builders only":        {fault: func(s *Status) { s.Simulators = nil }},
		"not started":                 {func(s *Status) { *s = Status{} }, errors.New("waiting"), []string{Refusing}, Jobs},
		"catching up":                 {func(s *Status) { s.Regions[1].Staleness, s.Regions[2].Staleness = nil, nil }, errors.New("new"), []string{Refusing}, Jobs},
		"one site as two regions":     {func(s *Status) { s.Regions[1].Name, s.Regions[2].Name = "us-east", "US-East" }, nil, []string{"regions_alike"}, nil},
		"one region cut":              {func(s *Status) { s.Regions[2] = Region{Voters: 3} }, nil, []string{"region_unreachable", "no_spare_region"}, nil},
		"this region cut":             {func(s *Status) { s.Regions[1], s.Regions[2] = Region{Voters: 3}, Region{Voters: 3} }, errors.New("cut"), []string{Refusing, "cut_off"}, Jobs},
		"behind with its peers":       {func(s *Status) { s.Regions[1], s.Regions[2], s.Backlog = Region{Voters: 3}, Region{Voters: 3}, 2000 }, errors.New("cut"), []string{Refusing, "backlogged"}, Jobs},
		"caught up with its peers":    {fault: func(s *Status) { s.Backlog = 2000 }},
		"most regions cut":            {func(s *Status) { s.Regions = append(s.Regions[:2], Region{Voters: 3}, Region{Voters: 3}) }, errors.New("cut"), []string{Refusing, "region_unreachable"}, Jobs},
		"a voter down":                {func(s *Status) { r := &s.Regions[1]; r.VotersUp, r.VotersStoring, r.VotersPublishing = 2, 2, 2 }, nil, []string{"voter_down"}, nil},
		"a voter unseated":            {func(s *Status) { s.Roster.Seats = "standing in: bo" }, nil, []string{"voter_down"}, nil},
		"most disks stuck":            {func(s *Status) { s.Undeliverable = "stuck" }, nil, []string{"cannot_deliver"}, []Job{ServeHeaders, DeliverBlocks}},
		"the simulator dead":          {func(s *Status) { s.Simulators[0].Problem = "dead" }, nil, []string{"simulator_down"}, bids},
		"a spare simulator dead":      {func(s *Status) { s.Simulators = append(s.Simulators, blocksim.NodeStatus{Problem: "dead"}) }, nil, []string{"simulator_down"}, nil},
		"no simulator, no builders":   {func(s *Status) { s.Simulators, s.Builders.Listed = nil, 0 }, nil, []string{"nobody_may_bid"}, bids},
		"bids fail":                   {func(s *Status) { s.Recent.Failing = &Mishap{Slot: 6} }, nil, []string{bidsFailing}, bids},
		"bids fail for a reason":      {func(s *Status) { s.Recent.Failing, s.Simulators[0].Problem = &Mishap{Slot: 6}, "dead" }, nil, []string{"simulator_down"}, bids},
		"this disk slow":              {func(s *Status) { s.Voter, s.Recent.DiskWrite = true, 2000 }, nil, []string{diskSlow}, nil},
		"this disk sluggish":          {func(s *Status) { s.Recent.DiskWrite, s.Recent.DiskSluggish = 450, true }, nil, []string{diskSlow}, nil},
		"one slow write":              {fault: func(s *Status) { s.Recent.DiskWrite = 450 }},
		"a neighbour cut":             {func(s *Status) { s.Regions[0].CutFrom = []string{"bo"} }, nil, []string{linkCut}, nil},
		"heavy loss":                  {func(s *Status) { s.Regions[1].Loss = &Loss{0.4, []string{"bo"}} }, nil, []string{linkLossy}, nil},
		"this disk full":              {func(s *Status) { s.Disk.Writable, s.Regions[0].VotersStoring = false, 2 }, nil, []string{"disk_refusing"}, nil},
		"a region's disks full":       {func(s *Status) { s.Regions[1].VotersStoring = 1 }, nil, []string{"no_spare_region", peerTrouble}, nil},
		"most disks full":             {func(s *Status) { s.Regions[1].VotersStoring, s.Regions[2].VotersStoring = 1, 0 }, nil, []string{"too_few_disks", peerTrouble}, bids},
		"a busy first minute":         {fault: func(s *Status) { s.Disk.MeasuredSeconds, *s.Disk.LastsSeconds = 60, day.Seconds() }},
		"a small disk's first minute": {func(s *Status) { s.Disk.MeasuredSeconds, *s.Disk.LastsSeconds = 60, 3600 }, nil, []string{"disk_filling"}, nil},
		"the archive down":            {func(s *Status) { s.Archive = &Archive{Problem: "slot 7: denied"} }, nil, []string{"archive_failing"}, nil},
		"this disk filling":           {func(s *Status) { *s.Disk.LastsSeconds = 3600 }, nil, []string{"disk_filling"}, nil},
		"this beacon node down":       {loseBeaconNode, nil, []string{"beacon_node_down"}, nil},
		"this beacon node behind":     {func(s *Status) { s.BeaconNodes[0].Slot = 5 }, nil, []string{"beacon_node_down"}, nil},
		"this beacon node outdated": {func(s *Status) {
			s.Rules, s.BeaconNodes[0].Rules = eth.Rules{eth.NoAttesterSlashings: 5}, eth.Rules{}
		}, nil, []string{"beacon_node_outdated"}, nil},
		"this beacon node on a fork": {func(s *Status) { s.Recent.BeaconNodesAstray = &Mishap{} }, nil, []string{"beacon_node_astray"}, nil},
		"every beacon node down": {func(s *Status) {
			loseBeaconNode(s)
			s.Regions[0].VotersPublishing, s.Regions[1].VotersPublishing, s.Regions[2].VotersPublishing = 0, 0, 0
		}, nil, []string{"no_beacon_node", "beacon_node_down", peerTrouble}, Jobs},
		"the chain stalls":                   {func(s *Status) { s.CurrentSlot = 9 }, nil, []string{"no_auctions"}, []Job{TakeBids, ServeHeaders}},
		"this clock out":                     {func(s *Status) { s.ClockAhead = -60 }, nil, []string{"clock_out"}, nil},
		"a peer's clock out":                 {func(s *Status) { s.SkewedClocks = []Skew{{"bo", 300}} }, nil, []string{peerTrouble}, nil},
		"a missed slot":                      {func(s *Status) { s.Recent.Missed = &Mishap{Slot: 5} }, nil, []string{slotMissed}, nil},
		"a certificate near death":           {func(s *Status) { s.CertificateExpires = s.Time.Add(day) }, nil, []string{"certificate_expiring"}, nil},
		"an expired certificate":             {func(s *Status) { s.CertificateExpires = s.Time.Add(-day) }, nil, []string{"certificate_expiring"}, Jobs},
		"a simulator without Heze":           {func(s *Status) { s.Simulators = []blocksim.NodeStatus{{Unready: "no heze"}} }, nil, []string{"simulator_unready"}, nil},
		"Izar ahead":                         {func(s *Status) { s.UnsupportedFrom, s.UnsupportedFork = new(auction.Slot(99)), "izar" }, nil, []string{"fork_unsupported"}, nil},
		"no post-quantum key":                {func(s *Status) { s.PQKey = &onchain.PQStanding{Problem: "none", Due: true} }, nil, []string{"builder_key_ending"}, nil},
		"a key near its end":                 {func(s *Status) { s.PQLeaves = &onchain.PQLeaves{Size: 8192, Left: 512} }, nil, []string{"leaves_ending"}, nil},
		"no leases":                          {func(s *Status) { s.PQLeaves = &onchain.PQLeaves{Size: 8192, Left: 1536, Unleased: true} }, nil, []string{"leaves_unleased"}, nil},
		"Gloas ahead with no key":            {func(s *Status) { s.GloasFrom, s.GloasProblem = new(auction.Slot(99)), "no key" }, nil, []string{"gloas_not_set_up"}, nil},
		"Gloas begun with no key":            {func(s *Status) { s.GloasFrom, s.GloasProblem = new(auction.Slot(6)), "no key" }, nil, []string{"gloas_not_set_up"}, Jobs},
		"an unknown transaction":             {func(s *Status) { s.UnknownType = &eth.UnknownType{Type: 7} }, nil, []string{"transaction_unsupported"}, nil},
		"an unknown fork ahead":              {func(s *Status) { s.UnsupportedFrom = new(auction.Slot(99)) }, nil, []string{"fork_unsupported"}, nil},
		"an unknown fork begun":              {func(s *Status) { s.UnsupportedFrom = new(auction.Slot(6)) }, nil, []string{"fork_unsupported"}, Jobs},
		"a late proposer":                    {func(s *Status) { s.Recent.MissedByProposer = &Mishap{Slot: 5} }, nil, []string{proposerFailed}, nil},
		"every bid refused":                  {func(s *Status) { s.Recent.Refused = &Mishap{Slot: 6} }, nil, []string{bidsRefused}, nil},
		"slow bids":                          {func(s *Status) { s.Recent.Slow = &Mishap{Slot: 6} }, nil, []string{bidsSlow}, nil},
		"a dead link":                        {func(s *Status) { s.Regions[1].Detoured, s.Peers = true, []Peer{{Region: "us", Silent: true}} }, nil, []string{"link_cut"}, nil},
		"a dead follower":                    {func(s *Status) { s.Peers = []Peer{{Region: "us", Silent: true}} }, nil, []string{followerDown}, nil},
		"another retention":                  {func(s *Status) { s.Peers = []Peer{{Report: Report{Terms: config.Terms{"retention": "1h"}}}} }, nil, []string{"settings_differ"}, nil},
		"files that differ":                  {func(s *Status) { s.Agreed.Unagreed, s.Stake = "the files differ", &onchain.Stake{} }, nil, []string{SettingsUnagreed}, nil},
		"stake that no relay sold":           {func(s *Status) { s.Stake = &onchain.Stake{MaxBid: 5, Stray: 4} }, nil, []string{"stake_strayed"}, nil},
		"no simulator where one is required": {func(s *Status) { s.Simulators, s.Agreed.RequireSimulator = nil, true }, nil, []string{"nobody_may_bid"}, []Job{TakeBids}},
		"an edited wallet":                   {func(s *Status) { s.Agreed.Ignored = "`wallet` differs" }, nil, []string{"edit_ignored"}, nil},
		"a URL that the roster lacks":        {func(s *Status) { s.UnlistedHost = "dee.example" }, nil, []string{URLNotListed}, nil},
		"a peer on the next roster": {func(s *Status) {
			s.Peers = []Peer{{Report: Report{Terms: config.Terms{"left": "[3]", "found_by": "noon"}}}}
		}, nil, nil, nil},
		"a peer's slow bids":            {func(s *Status) { s.Peers = []Peer{{Report: Report{Problems: Health{{Check: bidsSlow}}}}} }, nil, []string{peerTrouble}, nil},
		"a follower on another release": {func(s *Status) { s.Peers = []Peer{{Region: "us", Silent: true, Mismatch: "old"}} }, nil, []string{peerMismatch}, nil},
		"upgraded alone": {func(s *Status) {
			s.Regions[1], s.Regions[2] = Region{Name: "us", Voters: 3}, Region{Name: "tokyo", Voters: 3}
			s.Peers = []Peer{{Region: "us", Voter: true, Mismatch: "old"}, {Region: "tokyo", Voter: true, Mismatch: "old"}}
		}, errors.New("this voter's disk is empty or a copy"), []string{peerMismatch}, Jobs},
		"Gloas with no stake": {func(s *Status) { s.Stake = &onchain.Stake{} }, nil, []string{"no_stake"}, nil},
		"a missed payload":    {func(s *Status) { s.Stake = &onchain.Stake{MaxBid: 5, Missed: 4, Stopped: "missed"} }, nil, []string{"payload_missed"}, nil},
		"a low stake":         {func(s *Status) { s.Stake = &onchain.Stake{MaxBid: 5, Read: true, Free: 4} }, nil, []string{"stake_unusable"}, nil},
		"a short runway": {func(s *Status) {
			s.Stake = &onchain.Stake{MaxBid: 5, Read: true, Free: 304, Pace: 1, Runway: new(auction.Slot(299))}
		}, nil, []string{"stake_running_out"}, nil},
		"a pending builder": {func(s *Status) { s.GloasProblem, s.BuilderPending = "pending", true }, nil, []string{"builder_pending"}, Jobs},
		"an unread key":     {func(s *Status) { s.BuilderKeyProblem = "open" }, nil, []string{"builder_key_unread"}, nil},
		"a resumed stake":   {fault: func(s *Status) { s.Stake = &onchain.Stake{MaxBid: 5, Read: true, Free: 5, Missed: 4, Resumed: true} }},
		"a suspension":      {func(s *Status) { s.Builders.Suspended = 1 }, nil, []string{"builder_suspended"}, nil},
		"a bad roster file": {func(s *Status) { s.Builders.ReloadProblem = "bad" }, nil, []string{"roster_not_reloaded"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := healthy()
			c.fault(&s)
			s = s.Judged(c.refusal)
			var found []string
			for _, p := range s.Problems {
				found = append(found, p.Check)
			}
			require.Equal(t, c.checks, slices.Compact(found))
			require.ElementsMatch(t, c.stops, slices.DeleteFunc(slices.Clone(Jobs), s.Problems.Does))
			require.Equal(t, c.stops == nil, s.Ready)
			require.Equal(t, s.Ready, s.Refusing == "")
		})
		unseen = slices.DeleteFunc(unseen, func(check string) bool { return slices.Contains(c.checks, check) })
	}
	require.Empty(t, unseen, "each check needs a case")
}

func TestTheFirstRelayToStartIsNotBlamed(t *testing.T) {
	s := healthy()
	s.Staleness, s.Regions[0].Staleness, s.Regions[1], s.Regions[2] = nil, nil, Region{Voters: 3}, Region{Voters: 3}
	s.Regions[0].Fresh = false
	var text strings.Builder
	require.NoError(t, new(s.Judged(errors.New("waiting"))).Write(&text))
	require.Regexp(t, `(?s)cut_off: this relay has yet to reach another region.*eu +stale +3 of 3`, text.String())
}

func TestOnlyALastingChangeIsNews(t *testing.T) {
	var c Changes
	tokyo, oslo := Problem{Check: "cut", Subject: "tokyo"}, Problem{Check: "cut", Subject: "oslo"}
	for second, step := range []struct{ health, begun, ended, lasting Health }{
		{health: Health{tokyo, oslo}},
		{health: Health{tokyo}},
		{health: Health{tokyo, oslo}, begun: Health{tokyo}, lasting: Health{tokyo}},
		{},
		{health: Health{tokyo}, lasting: Health{tokyo}},
		{},
		{ended: Health{tokyo}},
		{},
	} {
		begun, ended := c.Update(time.Unix(int64(second), 0), step.health)
		require.Equal(t, []Health{step.begun, step.ended, step.lasting}, []Health{begun, ended, c.Lasting()}, "at %d s", second)
	}
}

func TestTheRunbookAndTheAlertsKnowTheSameChecks(t *testing.T) {
	read := func(path string) string {
		text, err := os.ReadFile("../../../" + path)
		require.NoError(t, err)
		return string(text)
	}
	runbook, alerts := read("docs/runbook.md"), read("deploy/alerts.yml")
	for _, check := range Checks() {
		require.Contains(t, runbook, "| `"+check+"` |")
	}
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(alerts, -1) {
		require.Contains(t, runbook, "`"+alert[1]+"`")
	}
	for _, selector := range regexp.MustCompile(`check=~?"(\w+)\|?(\w*)"`).FindAllStringSubmatch(alerts, -1) {
		require.Subset(t, append(Checks(), ""), selector[1:])
	}
}
