package chain

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

const (
	// ID is the chain id.
	ID = 1337
	// finalityEpochs pass before a new builder is active, or a missed payload's debt is paid.
	finalityEpochs = 2
)

// standing is a builder's entry in the state after a block.
type standing struct {
	first            deposit
	status           string
	withdrawable     uint64
	balance, pending eth.Gwei
}

func (st *standing) isActive() bool { return st.status == "active" }

func (p *Plan) isFinal(slot, at auction.Slot) bool {
	return p.network.Epoch(slot)+finalityEpochs <= p.network.Epoch(at)
}

// standingAfter returns nil if there is no such builder yet, or Izar has removed it.
func (s *Server) standingAfter(of *builder, tip *block) *standing {
	if of == nil || s.plan.exitedAt(of, tip.slot) {
		return nil
	}
	s.plan.builder.mu.Lock()
	deposits, exit := slices.DeleteFunc(slices.Clone(of.deposits), func(d deposit) bool { return d.slot > tip.slot }), of.exit
	s.plan.builder.mu.Unlock()
	if len(deposits) == 0 {
		return nil
	}
	final := func(slot auction.Slot) bool { return s.plan.isFinal(slot, tip.slot) }
	st := &standing{first: deposits[0], status: "pending", withdrawable: eth.Never}
	if exit != 0 && exit <= tip.slot {
		st.status, st.withdrawable = "exited", s.plan.network.Epoch(exit)+withdrawableAfter
	} else if deposits[0].slot == 0 || final(deposits[0].slot) {
		st.status = "active"
	}
	for _, d := range deposits {
		st.balance += d.amount
	}
	for b, child := tip, (*block)(nil); b != nil && s.plan.script.HasStake(); b, child = b.parent, b {
		switch sold := s.saleIn(b); {
		case sold == nil || sold.builder != of.index:
		case final(b.slot) || child != nil && s.plan.builtOn(child) == sold.payload:
			st.balance -= sold.value
		default:
			st.pending += sold.value
		}
	}
	return st
}

// checkCover is the spec's is_active_builder and can_builder_cover_bid.
func (s *Server) checkCover(bid ethtest.PayloadBid, parent *block) error {
	of := s.plan.builderAt(uint64(bid.Message.BuilderIndex))
	st := s.standingAfter(of, parent)
	// The bid's block is judged after the epochs before it have been processed.
	matured := st != nil && st.status == "pending" && s.plan.isFinal(st.first.slot, auction.Slot(bid.Message.Slot))
	if st == nil || !st.isActive() && !matured || s.plan.exitedAt(of, auction.Slot(bid.Message.Slot)) || stake.Reserve+st.pending+eth.Gwei(bid.Message.Value) > st.balance {
		return fmt.Errorf("the builder is not active, or cannot cover a bid of %d gwei", bid.Message.Value)
	}
	return nil
}

// postBuilders takes "head" or a state root.
func (s *Server) postBuilders(w http.ResponseWriter, r *http.Request) {
	var request struct{ IDs []string }
	b := s.blockWithState(r.PathValue("state"))
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestSize)).Decode(&request); err != nil || b == nil || !s.plan.network.InGloas(b.slot) ||
		slices.ContainsFunc(request.IDs, func(id string) bool { return s.plan.misfitsState(b.slot, id) }) {
		writeError(w, http.StatusBadRequest, "the request is malformed, or the state is unknown or from before Gloas")
		return
	}
	rows := []object{}
	for _, of := range s.plan.builders() {
		key := keyText(s.plan.keyAt(of, b.slot))
		if len(request.IDs) > 0 && !slices.Contains(request.IDs, key) && !slices.Contains(request.IDs, text(of.index)) {
			continue
		}
		if st := s.standingAfter(of, b); st != nil {
			rows = append(rows, object{"index": text(of.index), "status": st.status, "builder": object{
				"pubkey": key, "version": "0", "execution_address": text(st.first.owner), "balance": text(st.balance),
				"deposit_epoch": text(s.plan.network.Epoch(st.first.slot)), "withdrawable_epoch": text(st.withdrawable),
			}})
		}
	}
	writeState(w, rows)
}

func (s *Server) blockWithState(id string) *block {
	s.mu.Lock()
	defer s.mu.Unlock()
	if id == "head" {
		return s.current.head
	}
	for _, b := range s.blocks {
		if text(s.stateRoot(b)) == id {
			return b
		}
	}
	return nil
}

func (*Server) getDepositContract(w http.ResponseWriter, _ *http.Request) {
	writeData(w, object{"chain_id": text(ID)})
}

// postDeposit stands for a wallet that sends the transaction. It counts from the next block.
func (s *Server) postDeposit(w http.ResponseWriter, r *http.Request) {
	var tx eth.Transaction
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 4<<10)).Decode(&tx); err != nil || tx.ChainID != ID {
		writeError(w, http.StatusBadRequest, "send the transaction that `tollgate builder-deposit` printed for this chain")
		return
	}
	if slot, err := s.takeDeposit(tx); err != nil {
		writeError(w, http.StatusBadRequest, err.Error())
	} else {
		writeData(w, object{"slot": text(slot)})
	}
}

// takeDeposit refuses what a real chain would lose or refund.
func (s *Server) takeDeposit(tx eth.Transaction) (auction.Slot, error) {
	head := s.latest().head
	request, err := ethtest.ReadDeposit(s.plan.network, tx, func(key auction.PublicKey) bool { return s.standingAfter(s.plan.builderWith(key), head) != nil })
	switch {
	case err != nil:
		return 0, err
	case s.plan.network.InIzar(head.slot + 1):
		return 0, errors.New("from Izar on, deposits to the old contract are refunded")
	}
	made := deposit{slot: head.slot + 1, amount: eth.Gwei(request.Amount), owner: eth.Address(request.WithdrawalCredentials[12:])}
	s.plan.builder.mu.Lock()
	defer s.plan.builder.mu.Unlock()
	to := s.plan.builder.add(auction.PublicKey(request.Pubkey))
	to.deposits = append(to.deposits, made)
	return made.slot, nil
}
