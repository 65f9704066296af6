package chain

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// market has the bids that the gossip network has passed on, lowest first.
type market struct {
	mu   sync.Mutex
	bids map[*Parent][]heardBid
}

type heardBid struct {
	ethtest.PayloadBid
	at time.Time
}

// BestGossiped returns the best bid that has reached a proposer which lists no builder. Only this process's nodes pass bids to it.
func (p *Plan) BestGossiped(on *eth.Attributes) (best ethtest.PayloadBid, found bool) {
	parent, _ := p.Slot(on.Slot).ParentOn(on.ParentHash, on.ParentRoot)
	p.market.mu.Lock()
	defer p.market.mu.Unlock()
	for _, heard := range slices.Backward(p.market.bids[parent]) {
		if time.Since(heard.at) >= gossipTime {
			return heard.PayloadBid, true
		}
	}
	return best, false
}

// publishBid applies the consensus specs' validate_execution_payload_bid_gossip.
func (s *Server) publishBid(w http.ResponseWriter, r *http.Request) {
	bid, parent, err := s.readBid(w, r)
	if err != nil {
		writeError(w, http.StatusBadRequest, err.Error())
		return
	}
	a, gossip := parent.Attributes, &history.Gossip{ParentRoot: history.Hash(bid.Message.ParentBlockRoot)}
	offer := history.Offer{
		From: s.options.Region, At: history.Now(), Key: history.Key{Slot: uint64(a.Slot), Parent: history.Hash(a.ParentHash)}, Gossip: gossip,
		Served: history.Rank{Value: history.Value(bid.Value()), BlockHash: history.Hash(bid.BlockHash())},
	}
	s.recordLeaf(bid.PQSignature, a.Slot, false, func() (auction.Hash, error) { return bid.Message.HashTreeRoot() })
	if st := s.standingAfter(s.plan.builderAt(uint64(bid.Message.BuilderIndex)), parent.block); st != nil {
		gossip.Limit = int((st.balance - min(st.balance, st.pending)) / 1e9)
	}
	if err = s.flawIn(bid, parent); err != nil {
		offer.Flaw = err.Error()
	} else if err = s.passOn(bid, parent, gossip.Limit); err != nil {
		gossip.Ignored = err.Error()
	}
	if s.options.Recorder.Record(offer); err != nil {
		writeError(w, http.StatusBadRequest, err.Error())
	}
}

func (s *Server) readBid(w http.ResponseWriter, r *http.Request) (ethtest.PayloadBid, *Parent, error) {
	var bid ethtest.PayloadBid
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, 64<<10))
	isSSZ := r.Header.Get("Content-Type") == sszType
	if err == nil && !isSSZ {
		body, err = json.Marshal(object{"version": r.Header.Get("Eth-Consensus-Version"), "data": json.RawMessage(body)})
	}
	if err == nil {
		bid, err = ethtest.ParsePayloadBid(body, isSSZ)
	}
	if err != nil {
		return bid, nil, err
	}
	network, slot := s.plan.network, auction.Slot(bid.Message.Slot)
	if fork, err := network.ForkOn(slot, eth.Envelopes); err != nil || r.Header.Get("Eth-Consensus-Version") != fork.String() {
		return bid, nil, errors.New("the version header does not name the fork of the bid's slot")
	}
	if now := time.Now(); slot < network.SlotAt(now.Add(-clockDisparity)) || slot > network.SlotAt(now.Add(clockDisparity))+1 {
		return bid, nil, errors.New("the bid is for neither this slot nor the next")
	}
	parent, known := s.plan.Slot(slot).ParentOn(bid.ParentHash(), auction.Hash(bid.Message.ParentBlockRoot))
	if !known {
		return bid, nil, errUnknownParent
	}
	return bid, parent, nil
}

// flawIn has what gossip rejects, and what it ignores though no honest builder would send it.
func (s *Server) flawIn(bid ethtest.PayloadBid, parent *Parent) error {
	switch {
	case bid.Message.ExecutionPayment != 0:
		return errors.New("a gossiped bid may have no execution payment")
	case bid.BlockHash() == bid.ParentHash():
		return errors.New("the bid's block is its own parent")
	case bid.Message.GasLimit != s.plan.gasLimit:
		return errors.New("the bid's gas limit is not the one that its proposer prefers")
	}
	return cmp.Or(bid.CheckAmong(s.plan.network, parent.Attributes, s.plan.BuilderKeys(parent.Attributes.Slot)), s.checkCover(bid, parent.block))
}

// passOn gossips a sound bid, or says why peers would ignore it.
func (s *Server) passOn(bid ethtest.PayloadBid, parent *Parent, limit int) error {
	a, m, network := parent.Attributes, &s.plan.market, s.plan.network
	s.mu.Lock()
	told := s.told[proposal{a.Slot, a.ProposerIndex}]
	onHead := slices.ContainsFunc(s.auctions, func(open *openAuction) bool { return open.Parent == parent && !open.abandoned })
	s.mu.Unlock()

	m.mu.Lock()
	defer m.mu.Unlock()
	switch heard := m.bids[parent]; {
	case len(heard) > 0 && bid.Message.Value <= heard[len(heard)-1].Message.Value:
		return errors.New("a bid as high has been seen")
	case time.Until(network.SlotStart(a.Slot)) > network.LengthOf(a.Slot-1)/4:
		return errors.New("the last slot's payload votes are not yet due")
	case !told:
		return errors.New("the proposer's preferences have not been seen")
	case !onHead:
		return errors.New("the bid does not fit the node's head")
	case len(heard) >= limit:
		return errors.New("the builder is at its limit of bids")
	}
	if m.bids == nil {
		m.bids = map[*Parent][]heardBid{}
	}
	maps.DeleteFunc(m.bids, func(old *Parent, _ []heardBid) bool { return old.Attributes.Slot+keptSlots < a.Slot })
	m.bids[parent] = append(m.bids[parent], heardBid{bid, time.Now()})
	return nil
}
