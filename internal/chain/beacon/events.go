package beacon

import (
	"bufio"
	"bytes"
	"cmp"
	"io"

	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// Caplin reads only the first of several topics parameters.
	eventsPath   = "/eth/v1/events?topics=head,chain_reorg,payload_attributes"
	maxEventSize = 64 << 10
)

type headEvent struct {
	Slot  auction.Slot `json:"slot,string"`
	Block phase0.Root  `json:"block"`
	// Decider is the last block of the epoch before.
	Decider string `json:"current_duty_dependent_root"`
}

type reorgEvent struct {
	Slot  auction.Slot `json:"slot,string"`
	Depth auction.Slot `json:"depth,string"`
	Old   phase0.Root  `json:"old_head_block"`
	New   phase0.Root  `json:"new_head_block"`
}

// attributesEvent also takes the payload attributes as Caplin writes them, which
// is with the Engine API's names and numbers in hex.
type attributesEvent struct {
	Version string `json:"version"`
	Data    struct {
		Slot          auction.Slot      `json:"proposal_slot,string"`
		ProposerIndex uint64            `json:"proposer_index,string"`
		ParentRoot    phase0.Root       `json:"parent_block_root"`
		ParentNumber  uint64            `json:"parent_block_number,string"`
		ParentHash    phase0.Root       `json:"parent_block_hash"`
		Payload       payloadAttributes `json:"payload_attributes"`
	} `json:"data"`
}

type payloadAttributes struct {
	Timestamp    math.HexOrDecimal64 `json:"timestamp"`
	PrevRandao   phase0.Root         `json:"prev_randao"`
	EngineRandao phase0.Root         `json:"prevRandao"`
	Withdrawals  []struct {
		Index           math.HexOrDecimal64 `json:"index"`
		Validator       math.HexOrDecimal64 `json:"validator_index"`
		EngineValidator math.HexOrDecimal64 `json:"validatorIndex"`
		Address         common.Address      `json:"address"`
		Amount          math.HexOrDecimal64 `json:"amount"`
	} `json:"withdrawals"`
}

// attributes lack the proposer's key, which the event does not carry.
func (e *attributesEvent) attributes() eth.Attributes {
	d := &e.Data
	var withdrawals []eth.Withdrawal
	for _, w := range d.Payload.Withdrawals {
		withdrawals = append(withdrawals, eth.Withdrawal{
			Index: uint64(w.Index), Validator: uint64(cmp.Or(w.Validator, w.EngineValidator)), Address: eth.Address(w.Address), Amount: uint64(w.Amount),
		})
	}
	return eth.Attributes{
		Slot:          d.Slot,
		ParentHash:    auction.Hash(d.ParentHash),
		ParentRoot:    auction.Hash(d.ParentRoot),
		ParentNumber:  d.ParentNumber,
		ProposerIndex: d.ProposerIndex,
		Timestamp:     uint64(d.Payload.Timestamp),
		PrevRandao:    auction.Hash(cmp.Or(d.Payload.PrevRandao, d.Payload.EngineRandao)),
		Withdrawals:   withdrawals,
	}
}

// droppedTopic stands for the comment that Lighthouse sends in place of events that it has dropped.
const droppedTopic = ":error"

// readEvents passes on each server-sent event, until the stream or handle fails.
func readEvents(stream io.Reader, handle func(topic string, data []byte) error) error {
	lines := bufio.NewScanner(stream)
	lines.Buffer(nil, maxEventSize)
	var topic string
	var data []byte
	for lines.Scan() {
		field, value, _ := bytes.Cut(lines.Bytes(), []byte(":"))
		switch {
		case string(field) == "event":
			topic = string(bytes.TrimSpace(value))
		case string(field) == "data":
			if data = append(data, value...); len(data) > maxEventSize {
				return bufio.ErrTooLong
			}
		case len(field) == 0 && bytes.HasPrefix(bytes.TrimSpace(value), []byte("error")):
			if err := handle(droppedTopic, value); err != nil {
				return err
			}
		case len(lines.Bytes()) == 0 && len(data) > 0:
			if err := handle(topic, data); err != nil {
				return err
			}
			topic, data = "", nil
		}
	}
	if err := lines.Err(); err != nil {
		return err
	}
	return io.ErrUnexpectedEOF
}
