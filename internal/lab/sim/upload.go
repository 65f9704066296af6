package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
)

// As in package validation.
const (
	uploadLimit       = 2 * time.Second
	neighbourPatience = 150 * ms
)

// What is wrong with a bid, in the order in which validation finds out.
var (
	forged    = auction.Refuse(auction.BadSignature, "the signature is forged")
	withheld  = auction.Refuse(auction.UploadTimedOut, "the builder withheld the payload")
	brokenOff = auction.Refuse(auction.UploadTimedOut, "the builder withheld the end of the payload")
	corrupt   = auction.Refuse(auction.BadPayload, "the payload is corrupt")
	misplaced = auction.Refuse(auction.WrongFeeRecipient, "the block pays someone else")
	badProofs = auction.Refuse(auction.BadPayload, "a blob's proofs are wrong")
	reverts   = auction.Refuse(auction.SimulationFailed, "the block does not pay").Because(auction.InvalidBlock)
	hangs     = auction.Refuse(auction.Unavailable, "the simulator gave no verdict")

	flaws = []*auction.Refusal{forged, withheld, corrupt, misplaced, badProofs, reverts, hangs}
)

// upload does for one bid what package validation does.
type upload struct {
	*process
	job admission.Validate
	bid *bid
	// sent is the payload as its builder sends it, and carried as it goes on. The relay takes coding to make one of the other.
	sent, carried payload.Payload
	coding        time.Duration
	// unproven counts the blobs that are being checked, and proved is called when none is.
	unproven int
	proved   func()
	work     time.Duration
	// kept is how many bytes wait for its checks.
	kept int
}

func (p *process) upload(job admission.Validate, b *bid) {
	w, u := p.world, &upload{process: p, job: job, bid: b}
	w.count("bid: uploaded")
	switch b.flaw {
	case forged, misplaced:
		p.compute(w.costs.signature, func() { u.end(replication.Upload{}) })
		return
	case withheld:
		w.after(uploadLimit, func() { u.end(replication.Upload{}) })
		return
	}
	var buildersCoding time.Duration
	if u.carried, u.coding = p.code(b); b.wholeBody {
		u.sent = b.pieces()
	} else {
		u.sent, u.coding, buildersCoding = u.carried, 0, u.coding
	}
	pieces := slices.Clone(u.sent)
	if !b.wholeBody {
		named := make(payload.Payload, len(pieces))
		for i := range pieces {
			named[i].Name = pieces[i].Name
			p.carrier.Lend(b.Key.Slot, b.Rank.Builder, pieces[i].Name)
		}
		pieces = pieces[:0]
		for _, position := range p.carrier.Complete(b.Key.Slot, b.Rank.Builder, named) {
			pieces = append(pieces, u.sent[position])
		}
	}
	asking := 3*w.costs.hop + w.costs.signature/2
	if w.costs.hop == 0 {
		asking = w.between(3*ms, 6*ms)
	}
	if !b.wholeBody {
		asking += 2 * w.wayIn(b, p.relay)
	}
	w.after(asking+buildersCoding, func() { u.receive(pieces) })
}

// receive takes in the next chunk of the pieces that the builder has yet to send.
func (u *upload) receive(rest payload.Payload) {
	w, size, count := u.world, 0, 0
	for ; count < len(rest) && size < courier.ChunkBytes; count++ {
		size += len(rest[count].Data)
	}
	takes := max(transferTime(size), u.bid.chunkEvery, u.machine.packets.serve(w.now, time.Duration(size/packetBytes)*w.costs.nearPacket))
	w.after(takes, func() {
		u.run(func() {
			u.work += transferTime(size)
			u.carrier.Complete(u.bid.Key.Slot, u.bid.Rank.Builder, rest[:count])
			if count < len(rest) {
				u.passOn(u.withoutWithheld(rest[:count]))
				u.receive(rest[count:])
				return
			}
			if u.bid.flaw == brokenOff {
				w.after(uploadLimit, func() { u.end(replication.Upload{}) })
				return
			}
			u.kept = 0
			u.passOn(u.withoutWithheld(u.sent))
			u.check()
		})
	})
}

// withoutWithheld leaves out the runs of a list that the relay will code.
func (u *upload) withoutWithheld(pieces payload.Payload) payload.Payload {
	d, coded := u.carried.Delta()
	if !coded || u.sent.IsDelta() {
		return pieces
	}
	runs := u.sent[1:][:len(u.sent)-len(d.Rest)]
	return slices.DeleteFunc(slices.Clone(pieces), func(piece payload.Piece) bool {
		return slices.ContainsFunc(runs, func(run payload.Piece) bool { return run.Name == piece.Name })
	})
}

func (u *upload) passOn(pieces payload.Payload) {
	if u.job.Holders == nil {
		return
	}
	bytes := 0
	for _, blob := range pieces {
		bytes += u.prove(blob, u.job.Holders)
	}
	left, kept := u.carrier.ForwardWithin(u.job.Unchecked, u.bid.Key.Slot, u.job.Holders, pieces)
	u.job.Unchecked, u.kept = u.job.Unchecked-left, u.kept+kept
	if bytes += left; bytes+kept > 0 {
		u.step(node.Left{Request: u.job.Request, Bytes: bytes, Kept: u.kept})
	}
}

// prove starts the check of a piece, if it is a blob that needs one.
func (u *upload) prove(piece payload.Piece, holders placement.Placement) (bytes int) {
	if len(piece.Data) != blobBytes {
		return 0
	}
	u.unproven++
	return u.checkBlob(u.bid.Key.Slot, piece, holders, func() {
		if u.unproven--; u.unproven == 0 && u.proved != nil {
			u.proved()
		}
	})
}

func (u *upload) check() {
	w, b := u.world, u.bid
	newBytes := u.carrier.Add(&b.Bid, u.carried)
	newTransactions := u.unchecked(b.Key.Slot, b.transactions)
	list := u.coding + w.costs.expanding(u.sent) + perMegabyte(w.costs.listMegabyte, b.list.bytes)
	u.compute(w.costs.signature/2+perMegabyte(w.costs.megabyte, newTransactions)+list, func() {
		valid := replication.Upload{Bid: &b.Bid, NewBytes: newBytes}
		if b.flaw == corrupt {
			u.end(valid)
			return
		}
		for _, piece := range b.pieces() {
			u.prove(piece, nil)
		}
		simulation := w.simulationTime()
		if b.flaw == hangs {
			simulation = uploadLimit
		}
		valid.Secured = u.isCovered()
		pledged := u.job.Launched && valid.Secured
		if u.job.Launched && (u.unproven > 0 || !pledged && (simulation > 0 || b.flaw != nil)) {
			u.step(node.Staged{Request: u.job.Request, Upload: valid})
		}
		if pledged {
			if u.proved = func() { u.pledge(valid) }; u.unproven == 0 {
				u.proved()
			}
		}
		u.simulate(simulation, func() {
			if b.staked {
				u.opine(b)
				u.askSecond(!u.job.Launched && b.passedBy.Has(u.Region))
			}
			if u.proved = func() { u.end(valid) }; u.unproven == 0 {
				u.proved()
			}
		}, func(refusal *auction.Refusal) {
			u.step(node.Validated{Request: u.job.Request, Upload: u.marked(valid), Refusal: refusal, Work: u.work})
		})
	})
}

func (u *upload) end(upload replication.Upload) {
	if u.bid.flaw == nil {
		u.carrier.Credit(u.bid.Rank.Builder)
	}
	u.step(node.Validated{Request: u.job.Request, Upload: u.marked(upload), Refusal: u.bid.flaw, Work: u.work})
}

func (u *upload) marked(upload replication.Upload) replication.Upload {
	if upload.Bid != nil {
		upload.Bid = upload.Bid.Marked(u.bid.overpays)
	}
	return upload
}

// proof is a process's check of one blob.
type proof struct {
	done    bool
	waiting []func()
}

// proofOf has done called once a blob has been checked, and reports whether the caller must see to that.
func (p *process) proofOf(name auction.Hash, done func()) (first bool) {
	if first = p.proofs[name] == nil; first {
		p.proofs[name] = &proof{}
	}
	if p.proofs[name].done {
		done()
	} else {
		p.proofs[name].waiting = append(p.proofs[name].waiting, done)
	}
	return first
}

func (p *process) noteProved(name auction.Hash) {
	p.proofOf(name, func() {})
	waiting := p.proofs[name].waiting
	p.proofs[name] = &proof{done: true}
	for _, done := range waiting {
		done()
	}
}

// checkBlob has a neighbour check a blob and send it to any holders, unless that has been done.
func (p *process) checkBlob(slot auction.Slot, blob payload.Piece, holders placement.Placement, done func()) (bytes int) {
	if !p.proofOf(blob.Name, done) {
		return 0
	}
	w, helper := p.world, p.ID
	_, voters := p.node.Ahead(p.clocks(), slot)
	if voters = slices.DeleteFunc(voters, func(id roster.RelayID) bool { return id == p.ID }); len(voters) > 0 {
		p.blobsSent++
		helper = voters[p.blobsSent%len(voters)]
	}
	if holders == nil {
		holders = placement.At(helper)
	}
	here := func() {
		if !p.proofs[blob.Name].done {
			p.compute(w.costs.blob, func() { p.noteProved(blob.Name) })
		}
	}
	if helper == p.ID {
		here()
	} else {
		w.after(neighbourPatience, here)
		p.askAbout(helper, slot, blob.Name, nil)
	}
	return p.carrier.ForwardThrough(slot, helper, holders, blob)
}

// takeAhead has a voter check a public blob and send it to the holders, if that has time.
func (p *process) takeAhead(slot auction.Slot, blob payload.Piece) {
	p.carrier.Publish(slot, blob)
	if holders, voters := p.node.Ahead(p.clocks(), slot); holders != nil && len(voters) > 0 {
		p.askAbout(voters[int(blob.Name[0])%len(voters)], slot, blob.Name, slices.Concat(placement.Placement{voters}, holders[1:]))
	}
}

// takeTransactions receives and checks transactions that a builder sends ahead, one offer at a time.
func (p *process) takeTransactions(slot auction.Slot, builder auction.PublicKey, txs []traffic.Tx) {
	const perOffer = 256
	w := p.world
	for offer := range slices.Chunk(txs, perOffer) {
		var pieces payload.Payload
		for _, tx := range offer {
			pieces = append(pieces, transactionOf(slot, tx))
		}
		work := time.Duration(pieces.Size()/packetBytes)*w.costs.nearPacket + perMegabyte(w.costs.megabyte, p.unchecked(slot, offer))
		w.after(p.carrier.ahead.serve(w.now, work)-work, func() {
			p.compute(work, func() {
				p.carrier.Complete(slot, builder, pieces)
				holders, _ := p.node.Ahead(p.clocks(), slot)
				p.carrier.ForwardAhead(slot, builder, holders, pieces)
			})
		})
	}
}

// unchecked returns the bytes of those transactions that the relay has yet to check in a slot.
func (p *process) unchecked(slot auction.Slot, txs []traffic.Tx) (bytes int) {
	if c := p.carrier; c.examinedIn != slot || c.examined == nil {
		c.examinedIn, c.examined = slot, map[uint32]bool{}
	}
	for _, tx := range txs {
		if !p.carrier.examined[tx.ID] {
			p.carrier.examined[tx.ID], bytes = true, bytes+int(tx.Size)
		}
	}
	return bytes
}

// askAbout asks a voter for its verdict on a blob, which is on its way there unless it has a route to go ahead by.
func (p *process) askAbout(voter roster.RelayID, slot auction.Slot, name auction.Hash, route placement.Placement) {
	w := p.world
	answer := func(peer *process) {
		peer.noteProved(name)
		w.carry(peer.relay, p.relay, nil, 0, false, func(*process) {
			p.run(func() {
				if p.noteProved(name); route != nil {
					p.carrier.Placed(slot, route.Relays(), name)
				}
			})
		})
	}
	check := func(peer *process) {
		if route != nil {
			if taken, _ := peer.carrier.TakeAhead(peer.clocks().Mono, slot, name, len(route[0]), blobsInBlock); !taken {
				return
			}
		}
		peer.carrier.Await(peer.clocks().Mono, slot, name, p.ID, route == nil, func(blob payload.Piece) {
			if route != nil {
				peer.carrier.Placed(slot, []roster.RelayID{p.ID}, name)
				w.after(0, func() { peer.run(func() { peer.carrier.ForwardThrough(slot, peer.ID, route, blob) }) })
			}
			if peer.proofOf(name, func() { w.after(0, func() { answer(peer) }) }) || route == nil && !peer.proofs[name].done {
				peer.compute(w.costs.blob, func() { peer.noteProved(name) })
			}
		})
		peer.carrier.setTimer()
	}
	w.carry(p.relay, w.relays[voter], nil, 0, false, func(peer *process) { peer.run(func() { check(peer) }) })
}

// learnBlobs notes that a peer has validated a bid, so that its blobs need no check here.
func (p *process) learnBlobs(b *bid) {
	for _, name := range b.blobs {
		p.noteProved(name)
	}
}
