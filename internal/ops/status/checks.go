package status

import (
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

const (
	// CertificateNotice is how long before a certificate expires that is a problem.
	CertificateNotice = 14 * day
	// diskNotice is the same for a disk that will be full.
	diskNotice = 7 * day
	// diskSample is how long the disk must have been watched to give that much notice.
	diskSample = time.Hour
	day        = 24 * time.Hour
	// clockTolerance is well above what lopsided routes add to an estimate.
	clockTolerance Millis = 50
	// slowWrite is so long that no bid of a slot's last second is saved here.
	slowWrite Millis = 1000
	// SluggishWrite is too slow for a disk that takes it every time, as a bid has 400 ms to reach every region.
	SluggishWrite Millis = 200
	// longBacklog is enough by itself to keep a relay from being fresh.
	longBacklog Millis = 400
	// regionPatience lets a region be stale for a moment, as a few lost packets make it.
	regionPatience Millis = 1000
)

// Refusing is the check that passes on the protocol's own reason for refusing.
const Refusing = "refusing"

const (
	bidsFailing, bidsRefused, bidsSlow = "bids_failing", "bids_refused", "bids_slow"
	slotMissed, proposerFailed         = "slot_missed", "proposer_failed"
	peerMismatch, peerTrouble          = "peer_mismatch", "peer_trouble"
	followerDown, diskSlow             = "follower_down", "disk_slow"
)

// IsHindsight reports whether a problem tells of earlier slots, and so explains nothing in the present one.
func (p Problem) IsHindsight() bool {
	return slices.Contains([]string{bidsFailing, bidsRefused, bidsSlow, slotMissed, proposerFailed}, p.Check)
}

// IsSlowDisk reports whether a problem is a voter's slow disk.
func (p Problem) IsSlowDisk() bool { return p.Check == diskSlow }

type facts struct {
	*Status
	refusal error
}

type report func(subject string, stops []Job, format string, args ...any)

// checks come in the order of cause before effect, since the first problem that
// stops a job is given as the reason. docs/runbook.md has a section for each.
var checks = []struct {
	name string
	find func(facts, report)
	fix  string
}{
	{peerMismatch, facts.peerMismatch, "Run the same release and roster on every relay. `tollgate version` and `tollgate roster validate` show them."},
	{Refusing, facts.refusing, "If this lasts for more than two slots, look it up in the runbook."},
	{"certificate_expiring", facts.certificateExpiring, "Renew the certificate. The relay picks up the new files by itself."},
	{"fork_unsupported", facts.forkUnsupported, "Upgrade Tollgate to a version that supports this fork."},
	{"transaction_unsupported", facts.transactionUnsupported, "If the chain has that type, upgrade Tollgate. If not, tell the builder."},
	{"builder_pending", facts.builderPending, "Wait. Sales begin by themselves once the deposit is final, which takes about two epochs."},
	{"gloas_not_set_up", facts.gloasNotSetUp, "Follow the set-up in docs/gloas.md. A deposit made before the fork can be lost."},
	{"builder_key_unread", facts.builderKeyUnread, "Mend or remove the file, and reload the relay if only its owner changed."},
	{"simulator_unready", facts.simulatorUnready, "Upgrade the execution node before the fork, and turn on its eth and flashbots namespaces."},
	{"builder_key_ending", facts.builderKeyEnding, "See docs/izar.md."},
	{"leaves_ending", facts.leavesEnding, "Set up a new builder with a new post-quantum key. See docs/izar.md."},
	{"leaves_unleased", facts.leavesUnleased, "Check that a quorum of voters is up, with right clocks and beacon nodes that are in sync."},
	{"no_beacon_node", facts.noBeaconNode, "Bring back a beacon node at any voter. Do not restart relays until one answers."},
	{"no_auctions", facts.noAuctions, "Check that the beacon nodes are in sync, and send payload attributes."},
	{"too_few_disks", facts.tooFewDisks, "Free space or mend the disk at each voter that reports disk_refusing in `tollgate status --all`."},
	{"cannot_deliver", facts.cannotDeliver, "Run `tollgate status --all` to see which voters lack a disk, a beacon node or the builder's key."},
	{"simulator_down", facts.simulatorDown, "Start the execution node with its flashbots namespace on, or correct `simulators`."},
	{"nobody_may_bid", facts.nobodyMayBid, "Set `simulators`, or list a builder with `tollgate builders add`."},
	{diskSlow, facts.diskSlow, "Find what else uses the disk, or replace it. Bids fail while most regions' disks are this slow."},
	{bidsFailing, facts.bidsFailing, "Run `tollgate slot` on that slot to see how far the bids got."},
	{bidsRefused, facts.bidsRefused, "Tell the builders, unless the reason is the co-op's to mend. `tollgate slot` on that slot counts the refusals."},
	{bidsSlow, facts.bidsSlow, "If validation took most of that, check the simulator. Otherwise look for `disk_slow`, or for `the disk is slow` in the voters' logs."},
	{slotMissed, facts.slotMissed, "Run `tollgate slot` on that slot for the whole story."},
	{proposerFailed, facts.proposerFailed, "The co-op has nothing to mend. `tollgate slot` on that slot has the times for the proposer's operator."},
	{"backlogged", facts.backlogged, "Give this relay more cores, or stop what else uses them. Its links may be sound."},
	{"cut_off", facts.cutOff, "If the other relays run, check this relay's own link: its firewall, its UDP port and its address in the roster."},
	{"region_unreachable", facts.regionUnreachable, "Check that its relays run, and that UDP passes both ways between them and the rest."},
	{"no_spare_region", facts.noSpareRegion, "Put off restarts and upgrades until another region is back."},
	{"regions_alike", facts.regionsAlike, "If they are one site, move its relays into one region with a change of roster, and add a region elsewhere if that leaves two."},
	{"voter_down", facts.voterDown, "Tell the operator of each relay that gives no answer in `tollgate status --all`. If all answer, check UDP between that region's relays."},
	{followerDown, facts.followerDown, "Tell its operator. Builders and proposers that use only its URL get no service."},
	{linkCut, facts.linkCut, "Check the routes and firewalls for UDP in that direction."},
	{linkLossy, facts.linkLossy, "Find where with `mtr --udp`. If only one relay loses packets, check its link and its load."},
	{SettingsUnagreed, facts.settingsUnagreed, "Make `close_at` and `[on_chain_builder]` the same in every relay's roster file. No restart is needed."},
	{"edit_ignored", facts.editIgnored, "Run `tollgate roster withdraw` to undo the edit. To change the setting, members approve what `tollgate roster next` prints."},
	{"settings_differ", facts.settingsDiffer, "Agree on one value. A new `retention` applies when the relay restarts."},
	{URLNotListed, facts.urlNotListed, "If that is this relay's name, have the members approve `tollgate roster next --add-url URL`."},
	{"disk_refusing", facts.diskRefusing, "Free some space or mend the disk. The relay resumes by itself."},
	{"archive_failing", facts.archiveFailing, "Mend the archive, or this relay's access to it. Until then the relay deletes nothing more, so watch its disk."},
	{"disk_filling", facts.diskFilling, "Move `data_dir` to a larger disk, or set a shorter `retention`."},
	{"beacon_node_down", facts.beaconNodeDown, "Read the beacon node's own log, and mend it before restarting this relay."},
	{"beacon_node_outdated", facts.beaconNodeOutdated, "Upgrade the beacon node."},
	{"beacon_node_astray", facts.beaconNodeAstray, "Compare the node's head and its count of peers with another node's."},
	{"clock_out", facts.clockOut, "Mend NTP on that relay's machine. The relay needs no restart."},
	{peerTrouble, facts.peerTrouble, "Run `tollgate status --all` to see what each relay says of itself."},
	{"payload_missed", facts.payloadMissed, "Find the cause with `tollgate slot`, and then run `tollgate resume-stake`."},
	{"stake_strayed", facts.stakeStrayed, "Check that the block paid the wallet. If not, somebody else is using the builder's key: see docs/money.md. Then accept it with `tollgate resume-stake`."},
	{"stake_running_out", facts.stakeRunningOut, "Run `tollgate refill-stake`, or read the log of the one that runs unattended."},
	{"stake_unusable", facts.stakeUnusable, "Look it up in the runbook."},
	{"no_stake", facts.noStake, "Have the members approve a `wallet` and `max_stake_bid_eth`: see docs/gloas.md."},
	{"builder_suspended", facts.builderSuspended, "Run `tollgate builders` to see which, and reinstate it once it has made good the slot."},
	{"roster_not_reloaded", facts.rosterNotReloaded, "Correct the file, since the relay would not start on it."},
}

// when returns the jobs if a condition holds.
func when(stopped bool, jobs ...Job) []Job {
	if stopped {
		return jobs
	}
	return nil
}

func (f facts) refusing(found report) {
	if f.refusal != nil && !f.isStranded() {
		found("", Jobs, "%v", f.refusal)
	}
}

func (f facts) certificateExpiring(found report) {
	switch expiry := f.CertificateExpires; {
	case expiry.IsZero():
	case expiry.Before(f.Time):
		found("expired", Jobs, "the TLS certificate expired on %s", expiry.Format(time.DateOnly))
	case expiry.Sub(f.Time) < CertificateNotice:
		found("", nil, "the TLS certificate expires on %s", expiry.Format(time.DateOnly))
	}
}

func (f facts) builderPending(found report) {
	if f.BuilderPending {
		found("", Jobs, "the chain has the builder's deposit, which is not final yet")
	}
}

func (f facts) gloasNotSetUp(found report) {
	if f.GloasProblem != "" && !f.BuilderPending {
		found("", when(f.CurrentSlot >= *f.GloasFrom, Jobs...), "it cannot bid in Gloas, which begins at slot %d: %s", *f.GloasFrom, f.GloasProblem)
	}
	for _, node := range f.BeaconNodes {
		if node.Connected && node.GossipProblem != "" {
			found(node.URL, nil, "%s does not send proposer preferences: %s", node.URL, node.GossipProblem)
		}
	}
}

// working counts the regions in which most voters are able, by some count of them.
func (f facts) working(able func(Region) int) (regions int) {
	for _, r := range f.Regions {
		if 2*able(r) > r.Voters {
			regions++
		}
	}
	return regions
}

func (f facts) majority() int { return len(f.Regions)/2 + 1 }

// inTouch is false if the relay hears too little of its peers to judge them.
func (f facts) inTouch() bool {
	return f.working(func(r Region) int { return r.VotersUp }) >= f.majority()
}

func (f facts) hasBeaconNode() bool {
	return slices.ContainsFunc(f.BeaconNodes, func(n beacon.NodeStatus) bool { return n.Connected })
}

func (f facts) noBeaconNode(found report) {
	if f.inTouch() && !f.hasBeaconNode() && !slices.ContainsFunc(f.Regions, func(r Region) bool { return r.VotersPublishing > 0 }) {
		found("", Jobs, "neither this relay nor any voter has a working beacon node")
	}
}

// noAuctions allows a slot, as the auction that follows a missed block opens late.
func (f facts) noAuctions(found report) {
	if f.refusal == nil && f.Slot+1 < f.CurrentSlot {
		found("", []Job{TakeBids, ServeHeaders}, "no auction has opened since slot %d, and it is now slot %d", f.Slot, f.CurrentSlot)
	}
}

func (f facts) tooFewDisks(found report) {
	if storing := f.working(func(r Region) int { return r.VotersStoring }); f.inTouch() && storing < f.majority() {
		found("", []Job{TakeBids}, "disks are full or failing, so %s can store bids and %d must", count(storing, "region"), f.majority())
	}
}

// cannotDeliver is left out if a problem before it has already said why no header is served.
func (f facts) cannotDeliver(found report) {
	if f.Undeliverable != "" && f.Problems.Does(ServeHeaders) && f.refusal == nil {
		found("", []Job{ServeHeaders, DeliverBlocks}, "%s", f.Undeliverable)
	}
}

func (f facts) simulatorDown(found report) {
	all := !slices.ContainsFunc(f.Simulators, func(n blocksim.NodeStatus) bool { return n.Problem == "" })
	for _, node := range f.Simulators {
		if node.Problem != "" {
			found(node.URL, when(all, TakeBids), "the block simulator at %s is down: %s", node.URL, node.Problem)
		}
	}
}

func (f facts) nobodyMayBid(found report) {
	switch {
	case len(f.Simulators) == 0 && f.Agreed.RequireSimulator:
		found("", []Job{TakeBids}, onchain.SimulatorRequired)
	case f.refusal == nil && f.Agreed.Outvoted:
		found("", []Job{TakeBids}, onchain.Outvoted)
	case f.refusal == nil && len(f.Simulators) == 0 && f.Builders.Listed == 0:
		found("", []Job{TakeBids}, "there is no block simulator and no builder is listed, so nobody may bid")
	}
}

func (r Region) unreachable() bool { return r.Staleness == nil || *r.Staleness > regionPatience }

// lost leaves out a region whose voters answer while the relay refuses, since a relay that is catching up is in step with nobody.
// Nor is a region out of reach if its hellos arrive.
func (f facts) lost(r Region) bool {
	return r.unreachable() && (f.refusal == nil || 2*r.VotersUp <= r.Voters) && !f.mismatchedIn(r.Name)
}

// isCutOff reports whether all the other regions are lost, which is likelier to be one fault here than several there.
func (f facts) isCutOff() bool {
	return len(f.Regions) > 2 && !slices.ContainsFunc(f.Regions, func(r Region) bool { return r.Name != f.Region && !f.lost(r) })
}

// isBacklogged reports whether the relay is out of touch though its peers' messages arrive, since it reads them too late.
func (f facts) isBacklogged() bool {
	return f.Backlog >= longBacklog && (f.refusal != nil || f.isCutOff())
}

func (f facts) backlogged(found report) {
	if f.isBacklogged() {
		found("", when(f.refusal != nil, Jobs...), "this relay is over %s behind with its peers' messages", longBacklog)
	}
}

func (f facts) cutOff(found report) {
	switch stops := when(f.refusal != nil, Jobs...); {
	case !f.isCutOff() || f.isBacklogged():
	case f.Staleness == nil: // as at the first relay of a new network
		found("", stops, "this relay has yet to reach another region")
	default:
		found("", stops, "this relay reaches no other region, so the fault is probably at its own end")
	}
}

func (f facts) regionUnreachable(found report) {
	for _, r := range f.Regions {
		if f.lost(r) && !f.isCutOff() {
			found(r.Name, nil, "region %s is out of reach", r.Name)
		}
	}
}

func (f facts) noSpareRegion(found report) {
	left := len(slices.DeleteFunc(slices.Clone(f.Regions), Region.unreachable))
	if f.inTouch() && min(left, f.working(func(r Region) int { return r.VotersStoring })) == f.majority() {
		found("", nil, "only %d of %d regions work fully, so losing another would stop the network", f.majority(), len(f.Regions))
	}
}

func (f facts) regionsAlike(found report) {
	var names []string
	for _, r := range f.Regions {
		names = append(names, r.Name)
	}
	for _, pair := range config.AlikeRegions(names) {
		found(pair[1], nil, "%+q and %+q count as two regions, so if they are one site, it alone may hold a saved bid", pair[0], pair[1])
	}
}

func (f facts) voterDown(found report) {
	for _, r := range f.Regions {
		if !r.unreachable() && r.VotersUp < r.Voters {
			are := "is"
			if len(r.Down) > 1 {
				are = "are"
			}
			found(r.Name, nil, "%s has %d of %s up: no answer comes from %s, which %s down or cut off from a neighbour", r.Name, r.VotersUp, count(r.Voters, "voter"), Some(r.Down), are)
		}
	}
	if f.Roster.Seats != "" { // so that a dead machine is not forgotten
		found("", nil, "seats have moved (%s)", f.Roster.Seats)
	}
}

func (f facts) linkCut(found report) {
	for _, r := range f.Regions {
		switch {
		case !r.Detoured || r.unreachable():
		case r.CutOutward:
			found(r.Name, nil, "packets from %s do not arrive in %s, so its messages take a longer way "+
				"(if either has restarted or an hour has passed since the cut, only the way back may be at fault)", f.Region, r.Name)
		default:
			found(r.Name+" either way", nil, "messages between %s and %s take a longer way, and it is not known yet which way is cut", f.Region, r.Name)
		}
	}
	f.relaysCut(found)
}

func (f facts) diskRefusing(found report) {
	if f.Started && !f.Disk.Writable {
		found("", nil, "this relay's disk is full or failing, with %s free", Gigabytes(f.Disk.FreeBytes))
	}
}

func (f facts) archiveFailing(found report) {
	if f.Archive != nil && f.Archive.Problem != "" {
		found("", nil, "this relay cannot archive %s", f.Archive.Problem)
	}
}

func (f facts) diskSlow(found report) {
	switch {
	case !f.Voter:
	case f.Recent.DiskWrite >= slowWrite:
		found("", nil, "this relay's disk takes over %s for a write", slowWrite)
	case f.Recent.DiskSluggish:
		found("", nil, "this relay's disk takes over %s for every write", SluggishWrite)
	}
}

// diskFilling looks less far ahead soon after a start, as a few busy slots or a catch-up say little about a week.
func (f facts) diskFilling(found report) {
	notice := diskNotice.Seconds() * min(1, f.Disk.MeasuredSeconds/diskSample.Seconds())
	if d := f.Disk; d.Writable && d.Fills && *d.LastsSeconds < notice {
		found("", nil, "this relay's disk will be full within a week")
	}
}

func (f facts) beaconNodeDown(found report) {
	for _, node := range f.BeaconNodes {
		if node.Problem != "" {
			found(node.URL, nil, "the beacon node at %s is down: %s", node.URL, node.Problem)
		} else if node.Slot > 0 && node.Slot+1 < f.Slot {
			found(node.URL, nil, "the beacon node at %s is %d slots behind the network", node.URL, f.Slot-node.Slot)
		}
	}
}

func (f facts) beaconNodeAstray(found report) {
	if astray := f.Recent.BeaconNodesAstray; astray != nil && f.hasBeaconNode() {
		found("", nil, "this relay's beacon nodes were out of line in slot %d: %s", astray.Slot, astray.Cause)
	}
}

func (f facts) clockOut(found report) {
	if own := (Skew{"this relay's clock", f.ClockAhead}); own.isOut() {
		found("", nil, "%v", own)
	}
}

func (f facts) builderSuspended(found report) {
	if n := f.Builders.Suspended; n > 0 {
		found("", nil, "the network has suspended %s for an invalid block", count(n, "builder"))
	}
}

func (f facts) rosterNotReloaded(found report) {
	if problem := f.Builders.ReloadProblem; problem != "" {
		found("", nil, "the roster file was not reloaded: %s", strings.ReplaceAll(problem, "\n", "; "))
	}
}
