package chain

import (
	"encoding/binary"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// pqRegistration is the builder's latest.
type pqRegistration struct {
	key  xmss.PublicKey
	slot auction.Slot
}

// postPQRegistration stands for a wallet that sends the transaction. As on a real chain,
// a bad proof reverts, and one for an unknown builder or from another address succeeds and does nothing.
func (s *Server) postPQRegistration(w http.ResponseWriter, r *http.Request) {
	var tx eth.Transaction
	const keyAt, proofAt, size = 48, 88, 2352
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 8<<10)).Decode(&tx)
	if err != nil || tx.ChainID != ID || tx.To != eth.PQContract || tx.From == nil || len(tx.Data) != size {
		writeError(w, http.StatusBadRequest, "send the transaction that `tollgate builder-pq-register` printed for this chain")
		return
	}
	builder, key := auction.PublicKey(tx.Data), xmss.PublicKey(tx.Data[keyAt:])
	if err := xmss.Verify(key, eth.PossessionDigest(ID, builder, key), xmss.Signature(tx.Data[proofAt:])); err != nil {
		writeError(w, http.StatusBadRequest, err.Error())
		return
	}
	head, of := s.latest().head, s.plan.builderWith(builder)
	if st := s.standingAfter(of, head); st != nil && st.first.owner == eth.Address(*tx.From) && !s.plan.network.InIzar(head.slot) {
		of.pqKey.Store(&pqRegistration{key, head.slot})
	}
	writeData(w, object{"slot": text(head.slot)})
}

// getState has the state's first and last fields in their places, and zeros between.
// Like real nodes so far, the chain has no smaller call for builders' post-quantum keys.
func (s *Server) getState(w http.ResponseWriter, _ *http.Request) {
	const firstOffset, fixedSize, listsSize = 176 + 2*32*8192, 3 << 20, 1 << 20
	state := make([]byte, fixedSize+listsSize)
	copy(state[8:], s.plan.network.GenesisValidatorsRoot[:])
	binary.LittleEndian.PutUint32(state[firstOffset:], fixedSize)
	binary.LittleEndian.PutUint32(state[fixedSize-4:], fixedSize+listsSize)
	for _, b := range s.plan.builders() {
		if registered := b.pqKey.Load(); registered != nil {
			state = binary.LittleEndian.AppendUint64(slices.Concat(state, b.key[:], registered.key[:]), uint64(registered.slot))
		}
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Eth-Consensus-Version", s.forks().ForkIn(s.plan.network.Epoch(s.latest().head.slot)).String())
	_, _ = w.Write(state) // fails only if the client has gone
}
