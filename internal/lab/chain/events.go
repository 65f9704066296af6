package chain

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// subscriberBacklog events may wait for a client before it is cut off.
const subscriberBacklog = 1024

type event struct {
	topic string
	data  object
}

type subscriber struct{ events chan event }

// eventsBetween returns what a node says as it moves from one step to the next.
func (s *Server) eventsBetween(from, to step) (events []event) {
	if (s.options.Caplin || to.quiet) && to.head.root == from.head.root {
		return nil
	}
	if ancestor := to.head.commonAncestor(from.head); ancestor.root != from.head.root {
		events = append(events, event{"chain_reorg", object{
			"slot":                 text(to.head.slot),
			"epoch":                text(s.plan.network.Epoch(to.head.slot)),
			"depth":                text(from.head.slot - ancestor.slot),
			"old_head_block":       text(from.head.root),
			"new_head_block":       text(to.head.root),
			"old_head_state":       text(s.stateRoot(from.head)),
			"new_head_state":       text(s.stateRoot(to.head)),
			"execution_optimistic": false,
		}})
	}
	if to.head.root != from.head.root {
		epoch := s.plan.network.Epoch(to.head.slot)
		events = append(events, event{"head", object{
			"slot":                         text(to.head.slot),
			"block":                        text(to.head.root),
			"state":                        text(s.stateRoot(to.head)),
			"epoch_transition":             epoch != s.plan.network.Epoch(from.head.slot),
			"previous_duty_dependent_root": text(s.dependentRoot(max(epoch, 1)-1, to)),
			"current_duty_dependent_root":  text(s.dependentRoot(epoch, to)),
			"execution_optimistic":         false,
		}})
	}
	return append(events, event{"payload_attributes", s.attributesEvent(to.opens.Attributes)})
}

func (s *Server) stateRoot(b *block) auction.Hash { return s.plan.digest("state", b.root) }

func (s *Server) attributesEvent(a *eth.Attributes) object {
	write := beaconAttributes
	if s.options.Caplin {
		write = engineAttributes
	}
	fork, _ := s.plan.network.ForkAt(a.Slot) // a script has only known forks
	data := object{
		"proposal_slot":       text(a.Slot),
		"proposer_index":      text(a.ProposerIndex),
		"parent_block_root":   text(a.ParentRoot),
		"parent_block_number": text(a.ParentNumber),
		"parent_block_hash":   text(a.ParentHash),
		"payload_attributes":  write(a),
	}
	if fork >= eth.Gloas {
		delete(data, "parent_block_number")
	}
	return object{"version": fork, "data": data}
}

func beaconAttributes(a *eth.Attributes) object {
	withdrawals := make([]object, len(a.Withdrawals))
	for i, w := range a.Withdrawals {
		withdrawals[i] = object{
			"index": text(w.Index), "validator_index": text(w.Validator), "address": common.Address(w.Address), "amount": text(w.Amount),
		}
	}
	return object{
		"timestamp":                text(a.Timestamp),
		"prev_randao":              text(a.PrevRandao),
		"suggested_fee_recipient":  common.Address{},
		"withdrawals":              withdrawals,
		"parent_beacon_block_root": text(a.ParentRoot),
	}
}

func engineAttributes(a *eth.Attributes) object {
	withdrawals := make([]object, len(a.Withdrawals))
	for i, w := range a.Withdrawals {
		withdrawals[i] = object{
			"index": hexutil.Uint64(w.Index), "validatorIndex": hexutil.Uint64(w.Validator),
			"address": common.Address(w.Address), "amount": hexutil.Uint64(w.Amount),
		}
	}
	return object{
		"timestamp":             hexutil.Uint64(a.Timestamp),
		"prevRandao":            text(a.PrevRandao),
		"suggestedFeeRecipient": common.Address{},
		"withdrawals":           withdrawals,
		"parentBeaconBlockRoot": text(a.ParentRoot),
	}
}

// broadcast is called with s.mu held.
func (s *Server) broadcast(events []event) {
	for sub := range s.subscribers {
		if len(sub.events)+len(events) > subscriberBacklog {
			close(sub.events)
			delete(s.subscribers, sub)
			continue
		}
		for _, e := range events {
			sub.events <- e
		}
	}
}

// Mute leaves the open event streams open, and sends nothing more on them.
func (s *Server) Mute() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.subscribers)
}

// streamEvents replays nothing, as real nodes do not.
func (s *Server) streamEvents(w http.ResponseWriter, r *http.Request) {
	topics := strings.Split(strings.Join(r.URL.Query()["topics"], ","), ",")
	if s.options.Caplin {
		topics = strings.Split(r.URL.Query().Get("topics"), ",")
	}
	if slices.Contains(topics, preferencesTopic) && !s.plan.script.HasGloas() {
		writeError(w, http.StatusBadRequest, "Invalid topic: "+preferencesTopic)
		return
	}
	sub := &subscriber{events: make(chan event, subscriberBacklog)}
	s.mu.Lock()
	s.subscribers[sub] = struct{}{}
	if slices.Contains(topics, preferencesTopic) {
		s.greet(sub)
	}
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.subscribers, sub)
	}()

	w.Header().Set("Content-Type", "text/event-stream")
	_, err := fmt.Fprint(w, ":\n\n")
	for err == nil && http.NewResponseController(w).Flush() == nil {
		select {
		case <-r.Context().Done():
			return
		case e, open := <-sub.events:
			if !open {
				return
			}
			if slices.Contains(topics, e.topic) {
				err = e.write(w)
			}
		}
	}
}

func (e event) write(w http.ResponseWriter) error {
	data, err := json.Marshal(e.data)
	if err == nil {
		_, err = fmt.Fprintf(w, "event: %s\ndata: %s\n\n", e.topic, data)
	}
	return err
}
