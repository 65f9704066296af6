package relay

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// status may be called before the relay has started.
func (r *Relay) status() status.Status {
	self := r.setup.Self
	s := status.Status{
		Name: self.Name, Network: r.setup.Roster.Name, Region: self.Region, Voter: self.Voter,
		Version: r.version, Time: r.wallClock(), Started: r.started.Load(),
	}
	if problem := r.rosterProblem.Load(); problem != nil {
		s.Builders.ReloadProblem = *problem
	}
	if certificate := r.certificate.Load(); certificate != nil {
		s.CertificateExpires = certificate.Leaf.NotAfter
	}
	if !s.Started {
		s.RepairPending = 1 // it has audited nothing
		return s.Judged(cmp.Or(r.whyNotOpen(), error(opening)))
	}
	member, listed := r.home().Members().Member(self.ID)
	s.Voter, s.Unlisted, s.Roster = member.Voter, !listed, r.rosterProgress()
	protocol := r.protocolStatus()
	s.Slot, s.Staleness, s.Regions = protocol.Newest, age(protocol.Staleness), r.regionsOf(protocol)
	if protocol.Undeliverable != nil {
		s.Undeliverable = protocol.Undeliverable.Error()
	}
	s.CurrentSlot, s.Recent, s.Simulators = r.network.SlotAt(r.networkTime()), r.monitor.Recent(), r.simulators.Status()
	if schedule := r.network.Current(); schedule.UnsupportedEpoch != 0 {
		s.UnsupportedFrom, s.UnsupportedFork = new(auction.Slot(schedule.UnsupportedEpoch*r.network.SlotsPerEpoch)), schedule.UnsupportedName
	}
	s.PQKey, s.PQLeaves, s.Rules = r.pqCheck.Standing(), r.onChain.Signer(s.CurrentSlot+1).Leaves(), r.rules.Known()
	if problem := r.keyFolder.problem.Load(); problem != nil {
		s.BuilderKeyProblem = *problem
	}
	s.UnknownType = r.validator.UnknownTypeAt(s.CurrentSlot)
	s.Builders.Summary = r.builders.Summary()
	if s.GloasFrom, s.GloasProblem = r.onChain.Status(r.wallClock()); s.GloasFrom != nil {
		s.Stake, s.BuilderPending = new(r.treasury.Status()), r.onChain.IsPending(s.CurrentSlot)
	}
	s.Agreed, s.UnlistedHost = r.policies.Report(s.CurrentSlot+1), r.proposers.UnlistedHost(s.CurrentSlot+1)
	if r.hasOnlyADraft() {
		s.Agreed.Settings = nil
	}
	s.Agreed.Outvoted = r.simulator == nil && !r.waiver.IsGiven()
	s.Sessions, s.Peers = r.transport.Connected(), r.rollCall.Peers(r.transport.Mismatches())
	s.WireVersions = r.transport.Versions()
	r.driver.inspect(func(l *membership.Epochs, _ node.Time) { s.Level = l.Levels() })
	s.Terms = config.NewTerms(r.rosterFile.Load(), r.setup.Relay.Retention.Duration)
	s.Terms.AddHistory(r.setup.Relay)
	s.ClockAhead, s.SkewedClocks = status.InMillis(protocol.ClockAhead), []status.Skew{}
	for _, skew := range protocol.Skewed {
		s.SkewedClocks = append(s.SkewedClocks, status.Skew{Relay: r.nameOf(skew.Peer), Ahead: status.InMillis(skew.Ahead)})
	}
	s.BeaconNodes, s.RepairPending, s.Validators = r.beacon.Status(), r.repairer.Pending()+r.tables.Pending()+r.ledger.Pending()+r.scrubber.Pending(), r.registry.Count()
	r.driver.inspect(func(l *membership.Epochs, _ node.Time) {
		if l.LacksWitness() {
			s.RepairPending++
		}
	})
	left, fetched := r.repairer.Outlook()
	s.Refill = status.Refill{SecondsLeft: left.Seconds(), FetchedBytes: fetched}
	waited, shed := r.driver.behind()
	s.Backlog = status.InMillis(waited)
	s.Archive = r.archiveStatus()
	s.Disk, s.Counters, s.Drops = r.diskStatus(), r.counters(protocol.Counts, shed), r.drops()
	return s.Judged(r.Ready())
}

func (r *Relay) protocolStatus() (protocol node.Status) {
	r.driver.inspect(func(l *membership.Epochs, now node.Time) { protocol = l.Status(now) })
	r.clockAhead.Store(int64(protocol.ClockAhead))
	return protocol
}

func (r *Relay) regionsOf(protocol node.Status) []status.Region {
	members := r.rosters.Load().Roster(protocol.Roster)
	if members == nil {
		return nil // it has just been retired, or this relay is in no roster
	}
	regions := make([]status.Region, len(protocol.Regions))
	for i, region := range protocol.Regions {
		regions[i] = status.Region{
			Name: members.Regions[i], Fresh: region.Fresh, Staleness: age(region.Staleness), RoundTrip: status.InMillis(region.RoundTrip),
			Detoured: region.Detoured, Voters: len(members.Members().Voters(roster.Region(i))), VotersUp: region.VotersUp,
			VotersStoring: region.VotersHolding, VotersPublishing: region.VotersPublishing, Slow: r.linkTimer.Slowness(members.Regions[i]),
			CutOutward: r.linkTimer.CutOutward(members.Regions[i], region.Detoured, time.Now()), Loss: r.linkTimer.Loss(members.Regions[i]),
		}
		for _, id := range members.Members().Voters(roster.Region(i)) {
			if up := slices.Contains(region.Up, id); r.linkTimer.IsCut(id, up) || slices.Contains(region.Indirect, id) {
				regions[i].CutFrom = append(regions[i].CutFrom, r.nameOf(id))
			} else if !up {
				regions[i].Down = append(regions[i].Down, r.nameOf(id))
			}
		}
	}
	return regions
}

// age returns nil for a staleness that counts from freshness.Never.
func age(staleness time.Duration) *status.Millis {
	if staleness > -freshness.Never/2 {
		return nil
	}
	return new(status.InMillis(staleness))
}

func (r *Relay) nameOf(id roster.RelayID) string {
	for _, m := range r.home().Relays {
		if m.ID == id {
			return m.Name
		}
	}
	return "an unlisted relay"
}

func (r *Relay) diskStatus() status.Disk {
	space, retention := r.store.Space(), r.setup.Relay.Retention.Duration
	disk := status.Disk{
		Writable: r.store.Writable(), FreeBytes: space.Free, TotalBytes: space.Total, BytesPerDay: space.BytesPerDay, MeasuredSeconds: space.Measured.Seconds(),
		RetentionSeconds: retention.Seconds(), Fills: space.FillsWithin(store.Forever, retention, time.Since(r.network.SlotStart(space.Oldest))),
	}
	if space.Lasts != store.Forever {
		if archive := r.archiveStatus(); archive != nil && archive.Problem != "" {
			disk.Fills = true // retention waits for it
		}
		disk.LastsSeconds = new(space.Lasts.Seconds())
	}
	return disk
}

func (r *Relay) counters(counts node.Counts, shed uint64) map[string]uint64 {
	links, transfers := r.transport.Stats(), r.payloads.Stats()
	return map[string]uint64{
		"offers":                  counts.Offers,
		"uploads":                 counts.Uploads,
		"launches":                counts.Replicated,
		"launch_finishes":         counts.Finishes,
		"launch_retries":          counts.Retries,
		"saved":                   counts.Saved,
		"gossip_packets_sent":     links.ControlPacketsSent,
		"cross_region_bytes_sent": links.CrossRegionBytesSent,
		"peer_messages_shed":      shed,
		"packets_rejected":        links.PacketsRejected,
		"bulk_bytes_queued":       links.BulkBytesQueued,
		"bulk_repairs":            links.BulkRepairs,
		"piece_asks":              transfers.Refetches,
		"piece_bytes_resent":      transfers.ResentBytes,
	}
}

func (r *Relay) drops() map[string]uint64 {
	links := r.transport.Stats()
	drops := map[string]uint64{
		"peer_control": links.ControlDropped,
		"peer_bulk":    links.BulkDropped,
		"peer_socket":  links.SendErrors,
		"courier":      r.payloads.Stats().Dropped,
		"data_queries": r.ledger.Refused(),
	}
	maps.Copy(drops, r.public.Refused())
	return drops
}

func processStatus() status.Process {
	p := status.Process{Goroutines: runtime.NumGoroutine()}
	self, err := procfs.Self()
	if err != nil {
		return p
	}
	p.OpenFiles, _ = self.FileDescriptorsLen()
	if stat, err := self.Stat(); err == nil {
		p.CPUSeconds = stat.CPUTime()
	}
	if memory, err := self.NewStatus(); err == nil {
		p.PeakMemoryBytes = memory.VmHWM
	}
	return p
}
