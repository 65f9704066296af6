package chain

import (
	"encoding/json"
	"net/http"

	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// withdrawableAfter is the spec's MIN_BUILDER_WITHDRAWABILITY_DELAY, in epochs. The chain never pays a builder out.
const withdrawableAfter = 64

// postExit stands for a wallet that sends the transaction. As on a real chain, one that is not valid just then succeeds and does nothing.
func (s *Server) postExit(w http.ResponseWriter, r *http.Request) {
	var tx eth.Transaction
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 4<<10)).Decode(&tx)
	if err != nil || tx.ChainID != ID || tx.To != params.BuilderExitAddress || tx.From == nil || len(tx.Data) != len(auction.PublicKey{}) || tx.Value == nil {
		writeError(w, http.StatusBadRequest, "send the transaction that `tollgate builder-exit` printed for this chain")
		return
	}
	head := s.latest().head
	b := s.plan.builderThat(func(b *builder) bool { return s.plan.keyAt(b, head.slot) == auction.PublicKey(tx.Data) })
	if st := s.standingAfter(b, head); st != nil && st.isActive() && st.first.owner == eth.Address(*tx.From) && st.pending == 0 {
		s.plan.builder.mu.Lock()
		defer s.plan.builder.mu.Unlock()
		if b.exit == 0 {
			b.exit = head.slot + 1
		}
	}
	writeData(w, object{"slot": text(head.slot + 1)})
}

// getPendingPayments gives each builder's debts as one.
func (s *Server) getPendingPayments(w http.ResponseWriter, _ *http.Request) {
	rows := []object{}
	for _, b := range s.plan.builders() {
		if st := s.standingAfter(b, s.latest().head); st != nil && st.pending > 0 {
			rows = append(rows, object{"weight": "0", "withdrawal": object{"builder_index": text(b.index), "amount": text(st.pending)}})
		}
	}
	writeState(w, rows)
}

// getPendingWithdrawals has none, since this chain pays at once.
func (*Server) getPendingWithdrawals(w http.ResponseWriter, _ *http.Request) {
	writeState(w, []object{})
}
