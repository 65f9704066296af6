package chain

import (
	"net/http"
	"strconv"
	"time"

	"github.com/OffchainLabs/go-bitfield"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A slot has one committee. Its members hear of a Gloas block one by one, within a thirtieth
// of a slot of its first broadcast, and each votes for it unless attestations were already due.
const committeeSize = 16

// committeeIn returns how many vote in a slot. From Izar on their stakes are asked for, so each must be a validator.
func (p *Plan) committeeIn(slot auction.Slot) int {
	if p.network.InIzar(slot) {
		return min(committeeSize, p.script.Validators)
	}
	return committeeSize
}

// voteTimes returns when each member that votes for a block does so.
func (p *Plan) voteTimes(root auction.Hash, slot auction.Slot) (times []time.Time) {
	age, _ := p.gossiped.age(root)
	at, due := time.Now().Add(-age), p.network.SlotStart(slot).Add(p.network.AttestationsDue(slot))
	for range p.committeeIn(slot) {
		if at = at.Add(p.network.SlotDuration / 30 / committeeSize); at.Before(due) {
			times = append(times, at)
		}
	}
	return times
}

// hearVotes has the node announce and pool the votes for a block that it has just imported.
func (s *Server) hearVotes(root auction.Hash, b *importedBlock) {
	slot := b.parent.Attributes.Slot
	for member, at := range s.plan.voteTimes(root, slot) {
		time.AfterFunc(time.Until(at), func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			b.votes++
			b.weight += s.plan.stakeAt(slot, member)
			s.broadcast([]event{{"single_attestation", object{"committee_index": "0", "attester_index": text(member), "data": voteFor(root, slot)}}})
		})
	}
}

// votesFor returns the percentage of its committee's stake that the node has heard vote for a block.
func (s *Server) votesFor(root auction.Hash) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	b, total := s.imported[root], eth.Gwei(0)
	if b == nil {
		return 0
	}
	slot := b.parent.Attributes.Slot
	for member := range s.plan.committeeIn(slot) {
		total += s.plan.stakeAt(slot, member)
	}
	return 100 * float64(b.weight) / float64(total)
}

func voteFor(root auction.Hash, slot auction.Slot) object {
	return object{"slot": text(slot), "index": "0", "beacon_block_root": text(root)}
}

func (s *Server) getCommittees(w http.ResponseWriter, r *http.Request) {
	var members []string
	slot, _ := strconv.ParseUint(r.URL.Query().Get("slot"), 10, 64)
	for member := range s.plan.committeeIn(auction.Slot(slot)) {
		members = append(members, text(member))
	}
	writeState(w, []object{{"index": "0", "slot": r.URL.Query().Get("slot"), "validators": members}})
}

func (s *Server) getPooledVotes(w http.ResponseWriter, r *http.Request) {
	b, pool := s.publishedIn(r.URL.Query().Get("slot")), []object{}
	s.mu.Lock()
	defer s.mu.Unlock()
	if b != nil && s.imported[b.root] != nil && !s.habits().poolsNoVotes {
		voters := bitfield.NewBitlist(uint64(s.plan.committeeIn(b.slot)))
		for member := range s.imported[b.root].votes {
			voters.SetBitAt(member, true)
		}
		pool = append(pool, object{"committee_bits": "0x0100000000000000", "aggregation_bits": hexutil.Bytes(voters), "data": voteFor(b.root, b.slot)})
	}
	writeData(w, pool)
}

// publishedIn returns the block that the node has been sent for a slot, or nil.
func (s *Server) publishedIn(slot string) *block {
	s.mu.Lock()
	defer s.mu.Unlock()
	for chance, root := range s.proposed {
		if text(chance.slot) == slot {
			return s.blocks[root]
		}
	}
	return nil
}
