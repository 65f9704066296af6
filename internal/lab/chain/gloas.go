package chain

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"net/http"
	"time"

	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

const (
	preferencesTopic = "proposer_preferences"
	// preferencesAhead is how many slots before its auction a proposer's preferences are sent, once.
	preferencesAhead = 2
	// gossipTime is how long a Gloas block takes to reach the other nodes.
	gossipTime = history.GossipTime
)

// importedBlock is a Gloas block that somebody has published.
type importedBlock struct {
	ethtest.BeaconBlock
	parent *Parent
	// envelope is nil until one has been accepted.
	envelope *ethtest.Envelope
	// seen is the first that passed every check but execution, and seenAt when it came.
	seen   *ethtest.Envelope
	seenAt time.Time
	// at is when the node imported it, and votes counts those that it has heard for it.
	at    time.Time
	votes uint64
	// weight is their stake.
	weight eth.Gwei
}

// preferencesAt returns the preferences that are new at a step. It is called with s.mu held.
func (s *Server) preferencesAt(st step) (events []event) {
	chances := []proposal{{st.slot(), st.opens.Attributes.ProposerIndex}}
	for slot := st.slot() + 1; slot <= st.slot()+preferencesAhead; slot++ {
		chances = append(chances, proposal{slot, s.plan.usualProposer(slot)})
	}
	for _, chance := range chances {
		if s.plan.network.HasPreferences(chance.slot) && !s.plan.isRedrawn(chance.slot, st.slot()-1) && !s.told[chance] {
			s.told[chance] = true
			events = append(events, s.preferencesOf(chance, st))
		}
	}
	return events
}

// greet gives a stream that opens before the first auction that slot's preferences, which would otherwise
// come only with its attributes and race its first bids. It is called with s.mu held.
func (s *Server) greet(sub *subscriber) {
	if first := s.plan.Slot(s.current.slot() + 1).steps[0]; len(s.auctions) == 0 && s.plan.network.HasPreferences(first.slot()) {
		sub.events <- s.preferencesOf(proposal{first.slot(), first.opens.Attributes.ProposerIndex}, first)
	}
}

func (s *Server) preferencesOf(chance proposal, st step) event {
	proposer, root := int(chance.proposer), s.dependentRoot(s.plan.network.Epoch(chance.slot), st)
	signed := ethtest.PreferencesOn(s.plan.network, chance.slot, proposer, root, ethtest.FeeRecipient(proposer))
	if signed.Message.TargetGasLimit != s.plan.gasLimit {
		signed.Message.TargetGasLimit = s.plan.gasLimit
		signed = ethtest.SignPreferences(s.plan.network, signed.Message)
	}
	return s.preferencesEvent(signed)
}

func (s *Server) preferencesEvent(signed *gloas.SignedProposerPreferences) event {
	fork := s.plan.forkAt(auction.Slot(signed.Message.ProposalSlot))
	if fork >= eth.Izar {
		return event{preferencesTopic, object{"version": fork, "data": ethtest.SignPQPreferences(s.plan.network, signed.Message)}}
	}
	return event{preferencesTopic, object{"version": fork, "data": signed}}
}

// SendPreferences has the node pass on preferences besides those of the plan.
func (s *Server) SendPreferences(signed *gloas.SignedProposerPreferences) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.broadcast([]event{s.preferencesEvent(signed)})
}

// HoldPreferences keeps back a slot's planned preferences, which must not have been sent yet, until send is called.
func (s *Server) HoldPreferences(slot auction.Slot) (send func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	chance := proposal{slot, s.plan.usualProposer(slot)}
	s.told[chance] = true
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.broadcast([]event{s.preferencesOf(chance, s.current)})
	}
}

// Gossip broadcasts a Gloas block as its proposer's own node would. Only this process's nodes hear it,
// after the time that it returns.
func (p *Plan) Gossip(block ethtest.BeaconBlock) time.Duration {
	p.GossipSlowly(block, gossipTime)
	return gossipTime
}

// GossipSlowly broadcasts a Gloas block that reaches the attesters as usual, and this process's nodes after a time.
func (p *Plan) GossipSlowly(block ethtest.BeaconBlock, takes time.Duration) {
	p.gossiped.age(block.Root())
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.servers {
		time.AfterFunc(takes, func() { _ = s.importBlock(block) })
	}
}

// publishBeaconBlock records nothing, since a Gloas block gives away no payload.
func (s *Server) publishBeaconBlock(w http.ResponseWriter, fork eth.Fork, body []byte) {
	block, err := ethtest.ParseBeaconBlock(fork, body)
	if err == nil {
		err = s.importBlock(block)
	}
	if err == nil {
		s.plan.Gossip(block)
	}
	s.answerPublisher(w, err, s.habits().knownBlock, s.habits().badPayload)
}

// importBlock takes a proposer's first valid block for a slot. A second only proves that it has equivocated.
func (s *Server) importBlock(b ethtest.BeaconBlock) error {
	slot, root := auction.Slot(b.Message.Slot), b.Root()
	if err := s.plan.checkTiming(slot, b.Fork()); err != nil {
		return err
	}
	parent, known := s.plan.Slot(slot).ParentOn(b.Bid().ParentHash(), auction.Hash(b.Message.ParentRoot))
	switch {
	case !known:
		return errUnknownParent
	case bytes.HasPrefix(b.Message.Body.Graffiti[:], []byte(InvalidGraffiti)):
		return errors.New("invalid state root")
	}
	if err := s.plan.checked.once(sha256.Sum256(b.SSZ()), func() error { return b.CheckAmong(s.plan.network, parent.Attributes, s.plan.BuilderKeys(slot)) }); err != nil {
		return err
	}
	if err := s.checkCover(b.Bid(), parent.block); err != nil && s.plan.network.InGloas(parent.block.slot) {
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	chance := proposal{slot, uint64(b.Message.ProposerIndex)}
	if s.imported[root] != nil {
		return errDuplicate
	} else if _, taken := s.proposed[chance]; taken {
		s.equivocated[chance] = true
		return errEquivocation
	}
	s.proposed[chance] = root
	s.blocks[root] = &block{root: root, hash: b.Bid().BlockHash(), slot: slot, number: parent.block.number + 1, parent: parent.block}
	s.imported[root] = &importedBlock{BeaconBlock: b, parent: parent, at: time.Now()}
	s.hearVotes(root, s.imported[root])
	s.broadcast([]event{{"block", object{"slot": text(slot), "block": text(root), "execution_optimistic": false}}})
	return nil
}

// getBlock gives a published block whole, and of a scripted one only the fields that a relay reads.
func (s *Server) getBlock(w http.ResponseWriter, r *http.Request) {
	b := s.blockIn(w, r)
	if b == nil {
		return
	}
	s.mu.Lock()
	imported := s.imported[b.root]
	s.mu.Unlock()
	if imported != nil && time.Since(imported.at) < s.plan.script.StoreTime.Duration {
		writeError(w, http.StatusNotFound, "block not found")
		return
	} else if imported != nil && r.Header.Get("Accept") == sszType {
		w.Header().Set("Content-Type", sszType)
		_, _ = w.Write(imported.SSZ())
		return
	}
	writeState(w, object{"message": object{
		"slot": text(b.slot), "parent_root": text(b.parentRoot()), "state_root": text(s.stateRoot(b)),
		"body": object{"signed_execution_payload_bid": object{"message": s.bidIn(b)}, "parent_execution_requests": object{"builder_deposits": s.plan.depositsIn(b)}},
	}})
}
