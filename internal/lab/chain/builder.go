package chain

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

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

// builder is the one that the chain has room for, at the index of ethtest.OnChainBuilder.
type builder struct {
	mu  sync.Mutex
	key auction.PublicKey
	// deposits are in order. The first names the owner.
	deposits []deposit
	// sales has each scripted block's, once it has been asked for.
	sales map[auction.Hash]func() *sale
	pqKey atomic.Pointer[pqRegistration]
}

type deposit struct {
	slot   auction.Slot
	amount eth.Gwei
	owner  eth.Address
}

// SetBuilder replaces the builder's key. If it is not deposited, the chain has no builder until a deposit is sent.
func (p *Plan) SetBuilder(key auction.PublicKey, deposited bool) {
	p.builder.mu.Lock()
	defer p.builder.mu.Unlock()
	p.builder.key, p.builder.deposits, p.builder.sales = key, nil, map[auction.Hash]func() *sale{}
	if deposited {
		p.builder.deposits = []deposit{{amount: stake.Reserve + eth.Gwei(p.script.StakeETH*1e9), owner: ethtest.CoopOwner}}
	}
}

// BuilderKey returns the key that must sign bids and envelopes.
func (p *Plan) BuilderKey() auction.PublicKey {
	p.builder.mu.Lock()
	defer p.builder.mu.Unlock()
	return p.builder.key
}

// standing is the builder's entry in the state after a block.
type standing struct {
	first            deposit
	active           bool
	balance, pending eth.Gwei
}

// standingAfter returns nil if there is no builder yet.
func (s *Server) standingAfter(tip *block) *standing {
	s.plan.builder.mu.Lock()
	deposits := slices.DeleteFunc(slices.Clone(s.plan.builder.deposits), func(d deposit) bool { return d.slot > tip.slot })
	s.plan.builder.mu.Unlock()
	if len(deposits) == 0 {
		return nil
	}
	final := func(slot auction.Slot) bool {
		return s.plan.network.Epoch(slot)+finalityEpochs <= s.plan.network.Epoch(tip.slot)
	}
	st := &standing{first: deposits[0], active: deposits[0].slot == 0 || final(deposits[0].slot)}
	for _, d := range deposits {
		st.balance += d.amount
	}
	for b, child := tip, (*block)(nil); b != nil && s.plan.script.HasStake(); b, child = b.parent, b {
		switch sold := s.saleIn(b); {
		case sold == nil:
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
	st := s.standingAfter(parent)
	if st == nil || !st.active || s.plan.exitedAt(auction.Slot(bid.Message.Slot)) || stake.Reserve+st.pending+eth.Gwei(bid.Message.Value) > st.balance {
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
	rows, key := []object{}, keyText(s.plan.builderKeyAt(b.slot))
	if st := s.standingAfter(b); st != nil && !s.plan.exitedAt(b.slot) && (len(request.IDs) == 0 || slices.Contains(request.IDs, key)) {
		rows = append(rows, object{
			"index": text(ethtest.OnChainBuilder().Index), "status": map[bool]string{true: "active", false: "pending"}[st.active],
			"builder": object{
				"pubkey": key, "version": "0", "execution_address": text(st.first.owner), "balance": text(st.balance),
				"deposit_epoch": text(s.plan.network.Epoch(st.first.slot)), "withdrawable_epoch": text(eth.Never),
			},
		})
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
	request, err := ethtest.ReadDeposit(s.plan.network, tx)
	if err == nil && auction.PublicKey(request.Pubkey) != s.plan.BuilderKey() {
		err = fmt.Errorf("this chain takes deposits only for %s", s.plan.BuilderKey())
	}
	if err != nil {
		writeError(w, http.StatusBadRequest, err.Error())
		return
	}
	if s.plan.network.InIzar(s.latest().head.slot + 1) {
		writeError(w, http.StatusBadRequest, "Izar refunds deposits to the old contract")
		return
	}
	made := deposit{slot: s.latest().head.slot + 1, amount: eth.Gwei(request.Amount), owner: eth.Address(request.WithdrawalCredentials[12:])}
	s.plan.builder.mu.Lock()
	defer s.plan.builder.mu.Unlock()
	s.plan.builder.deposits = append(s.plan.builder.deposits, made)
	writeData(w, object{"slot": text(made.slot)})
}
