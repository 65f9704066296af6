package chain

import (
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/izar"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func (p *Plan) payloadCommittee(slot auction.Slot) int {
	if p.network.InIzar(slot) {
		return izar.PayloadCommittee
	}
	return 512
}

// getForkChoice shows the head and its parent, and only the fields that a relay reads. The payload committee votes three quarters into
// the block's slot. A payload that the node builds without is one that it has, and that the committee votes against.
func (s *Server) getForkChoice(w http.ResponseWriter, _ *http.Request) {
	st, n := s.latest(), s.plan.network
	voted, yes := 0, 0
	if time.Since(n.SlotStart(st.head.slot)) >= n.LengthOf(st.head.slot)*3/4 {
		voted = s.plan.payloadCommittee(st.head.slot)
	}
	if st.opens.Attributes.ParentHash == st.head.hash {
		yes = voted
	}
	nodes := s.plan.forkChoiceNodes(st.head, voted, yes)
	if st.head.parent != nil {
		all := s.plan.payloadCommittee(st.head.parent.slot)
		nodes = append(s.plan.forkChoiceNodes(st.head.parent, all, all), nodes...)
	}
	writeData(w, object{"fork_choice_nodes": nodes})
}

func (p *Plan) forkChoiceNodes(b *block, voted, yes int) (nodes []object) {
	// In the next epoch, isFinal holds for the epochs before this one.
	extra := object{"unrealized_finalized_epoch": text(p.network.Epoch(b.slot) + 2 - finalityEpochs)}
	for _, status := range []string{"pending", "empty", "full"} {
		nodes = append(nodes, object{
			"slot": text(b.slot), "block_root": text(b.root), "payload_status": status, "validity": "valid", "weight": "0", "extra_data": extra,
			"payload_attester_count": text(voted), "payload_availability_yes_count": text(yes), "payload_data_availability_yes_count": text(yes),
		})
	}
	return nodes
}
