package verdicts

import (
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

// The reasons for a stream.Gap.
const (
	noAnswer  = "no_answer"
	left      = "left"
	restarted = "restarted"
	agedOut   = "aged_out"
	inFlight  = "in_flight"
	notKept   = "not_kept"
	unsigned  = "unsigned"
	tooMany   = "too_many"
)

var wordsFor = map[string]string{
	noAnswer:  "no answer came",
	left:      "the relay has left the roster",
	restarted: "the record began too late, as after a restart",
	agedOut:   "verdicts of that slot have aged out",
	inFlight:  "the bid may still await its answer",
	notKept:   "the bid may have come before its builder was listed, or past its sender's share",
	unsigned:  "such a bid was answered before its signature was read, so anybody may have sent it",
	tooMany:   "too many bids name that block",
}

func rivalOf(key auction.Key, rank auction.Rank, at int64) *stream.Rival {
	return &stream.Rival{ParentHash: key.Parent.String(), BlockHash: rank.BlockHash.String(), Builder: rank.Builder.String(), Value: rank.Value.String(), BestAt: at}
}

func (e *answered) verdict() stream.Verdict {
	t := &e.trace
	v := stream.Verdict{Code: stream.Saved, ReceivedAt: e.arrived, AnsweredAt: e.answered, Trace: stream.VerdictTrace{
		Slot: t.Slot, ParentHash: t.Parent.String(), BlockHash: t.BlockHash.String(), Builder: t.Builder.String(), Proposer: t.Proposer.String(),
		FeeRecipient: hexutil.Encode(t.FeeRecipient[:]), GasLimit: t.GasLimit, GasUsed: t.GasUsed, Value: t.Value.String(),
	}}
	if e.root != (auction.Hash{}) {
		v.Trace.ParentRoot = e.root.String()
	}
	if e.refusal != nil {
		v.Code, v.Detail = e.refusal.Code, e.refusal.Detail
	} else if e.replaceable {
		v.Code = auction.Stored
	}
	return v
}
