package chain

import (
	"errors"
	"net/http"
	"strings"
	"time"
)

// reply is a node's answer to a publisher.
type reply struct {
	status  int
	message string
	// reason is the stack trace in which Nimbus gives its own.
	reason string
}

// habits are the ways in which one beacon client answers blocks and envelopes. docs/dev/chain.md has their sources.
type habits struct {
	version string
	// knownBlock and knownEnvelope answer what the node has had before.
	knownBlock, knownEnvelope reply
	// badPayload and badEnvelope answer a payload that fails execution, before Gloas and from then on.
	badPayload, badEnvelope reply
	// hasty nodes answer an envelope before their engines have run it, and show it meanwhile.
	hasty bool
	// importsFirst nodes answer 202 to a block with an unknown parent, import an equivocating
	// one before they refuse it, and go on showing one whose payload has failed.
	importsFirst bool
	// gossipOnly nodes take no block that is to be validated, and never check an envelope for equivocation.
	gossipOnly   bool
	poolsNoVotes bool
}

const nimbusRefusal = "Invalid execution payload envelope, it won't validate, so it's rejected"

var (
	success  = reply{status: http.StatusOK}
	accepted = reply{status: http.StatusAccepted}
)

var clients = map[string]habits{
	"lighthouse": {
		version:    "Lighthouse/v9.0.0",
		knownBlock: reply{status: http.StatusAccepted, message: "duplicate block"}, knownEnvelope: success,
		badPayload:  reply{status: http.StatusBadRequest, message: errInvalidPayload.Error()},
		badEnvelope: reply{status: http.StatusAccepted, message: "envelope import failed: ExecutionPayloadError(RejectedByExecutionEngine)"},
	},
	"prysm": {
		version:    "Prysm/v7.5.0",
		knownBlock: reply{status: http.StatusBadRequest, message: "block for this slot already exists in fork choice: block is equivocated"}, knownEnvelope: success,
		badPayload: reply{status: http.StatusInternalServerError, message: "received an INVALID payload from execution engine"}, badEnvelope: success,
		hasty: true,
	},
	"teku": {
		version:    "teku/v26.12.1",
		knownBlock: success, knownEnvelope: reply{status: http.StatusBadRequest, message: "Failed broadcast validation: Already received execution payload envelope"},
		badPayload: accepted, badEnvelope: accepted,
	},
	"grandine": {
		version:    "Grandine/3.0.0",
		knownBlock: accepted, knownEnvelope: accepted, badPayload: success, badEnvelope: success,
		hasty: true, importsFirst: true,
	},
	"lodestar": {
		version:       "Lodestar/v1.48.0",
		knownBlock:    reply{status: http.StatusInternalServerError, message: "BLOCK_ERROR_ALREADY_KNOWN"},
		knownEnvelope: reply{status: http.StatusInternalServerError, message: "ENVELOPE_ALREADY_KNOWN"},
		badPayload:    reply{status: http.StatusInternalServerError, message: "BLOCK_ERROR_EXECUTION_ENGINE_INVALID"},
		badEnvelope:   reply{status: http.StatusInternalServerError, message: "PAYLOAD_ERROR_EXECUTION_ENGINE_INVALID"},
		poolsNoVotes:  true,
	},
	"nimbus": {
		version:       "Nimbus/v26.12.1",
		knownBlock:    accepted,
		knownEnvelope: reply{http.StatusBadRequest, nimbusRefusal, "ExecutionPayload: already seen envelope for this block root from this builder"},
		badPayload:    accepted,
		badEnvelope:   reply{http.StatusBadRequest, nimbusRefusal, "Proposed envelope failed to add to the chain"},
		gossipOnly:    true,
	},
}

// usualMix gives the regions their clients in turn. Nimbus is left out, as it publishes no block for a relay.
var usualMix = []string{"lighthouse", "prysm", "teku", "grandine", "lodestar"}

func (s *Server) habits() habits {
	mix := s.plan.script.mix()
	return clients[mix[s.options.Place%len(mix)]]
}

func (s Script) mix() []string {
	if s.Client == "" {
		return usualMix
	}
	return strings.Split(s.Client, "+")
}

// executionTime is how long a hasty node's engine takes.
func (s *Server) executionTime() time.Duration { return s.plan.network.SlotDuration / 20 }

// answerPublisher takes the node's answers to a duplicate and to a payload that fails execution.
func (s *Server) answerPublisher(w http.ResponseWriter, err error, known, bad reply) {
	answer := success
	switch {
	case err == nil || s.options.Caplin:
	case errors.Is(err, errDuplicate):
		answer = known
	case errors.Is(err, errInvalidPayload):
		answer = bad
	case errors.Is(err, errUnknownParent) && s.habits().importsFirst:
		answer = accepted
	default:
		answer = reply{status: http.StatusBadRequest, message: err.Error()}
	}
	switch {
	case answer.message == "":
		w.WriteHeader(answer.status)
	case answer.reason == "":
		writeError(w, answer.status, answer.message)
	default:
		writeJSON(w, answer.status, object{"code": answer.status, "message": answer.message, "stacktraces": []string{answer.reason}})
	}
}

// LosePeers has the node say, from now on, that it has no peers.
func (s *Server) LosePeers() { s.peerless.Store(true) }

func (s *Server) getPeerCount(w http.ResponseWriter, _ *http.Request) {
	connected := "100"
	if s.peerless.Load() {
		connected = "0"
	}
	writeData(w, object{"disconnected": "0", "connecting": "0", "connected": connected, "disconnecting": "0"})
}
