package chain

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// object is a JSON object.
type object = map[string]any

// text writes a number or hash as the Beacon API does.
func text(value any) string { return fmt.Sprint(value) }

// Handler is the half of Serve that answers requests.
func (s *Server) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /eth/v1/beacon/genesis", s.getGenesis)
	mux.HandleFunc("GET /eth/v1/config/spec", s.getSpec)
	mux.HandleFunc("GET /eth/v1/config/fork_schedule", s.getForkSchedule)
	mux.HandleFunc("GET /eth/v1/node/syncing", s.getSyncing)
	mux.HandleFunc("GET /eth/v1/node/peer_count", s.getPeerCount)
	mux.HandleFunc("GET /eth/v1/node/version", s.getVersion)
	mux.HandleFunc("GET /eth/v1/beacon/headers/{id}", s.getHeader)
	mux.HandleFunc("GET /eth/v1/beacon/blinded_blocks/{id}", s.getBlindedBlock)
	mux.HandleFunc("GET /eth/v1/validator/duties/proposer/{epoch}", s.getDuties)
	mux.HandleFunc("GET /eth/v2/validator/duties/proposer/{epoch}", s.getDuties)
	mux.HandleFunc("GET /eth/v1/beacon/states/{state}/validators", s.getValidators)
	mux.HandleFunc("POST /eth/v1/beacon/states/{state}/validators", s.postValidators)
	mux.HandleFunc("GET /eth/v1/beacon/states/{state}/validators/{id}", s.getValidator)
	mux.HandleFunc("GET /eth/v1/beacon/states/{state}/committees", s.getCommittees)
	mux.HandleFunc("GET /eth/v2/beacon/pool/attestations", s.getPooledVotes)
	mux.HandleFunc("GET /eth/v2/debug/fork_choice", s.getForkChoice)
	mux.HandleFunc("GET /eth/v3/validator/blocks/{slot}", s.produceBlock)
	mux.HandleFunc("POST /eth/v4/validator/blocks/{slot}", s.produceBlock)
	mux.HandleFunc("GET /eth/v1/events", s.streamEvents)
	mux.HandleFunc("POST /eth/v2/beacon/blocks", s.publish)
	mux.HandleFunc("GET /eth/v2/beacon/blocks/{id}", s.getBlock)
	mux.HandleFunc("POST /eth/v1/beacon/states/{state}/builders", s.postBuilders)
	mux.HandleFunc("GET /eth/v1/config/deposit_contract", s.getDepositContract)
	mux.HandleFunc("POST /deposit", s.postDeposit)
	mux.Handle("POST /execution", s.executionNode())
	mux.HandleFunc("POST /exit", s.postExit)
	mux.HandleFunc("GET /eth/v1/beacon/states/head/builder_pending_payments", s.getPendingPayments)
	mux.HandleFunc("GET /eth/v1/beacon/states/head/builder_pending_withdrawals", s.getPendingWithdrawals)
	mux.HandleFunc("POST /register", s.postPQRegistration)
	mux.HandleFunc("GET /eth/v2/debug/beacon/states/head", s.getState)
	mux.HandleFunc("POST /eth/v1/beacon/execution_payload_bids", s.publishBid)
	mux.HandleFunc("POST /eth/v1/beacon/execution_payload_envelopes", s.publishEnvelope)
	mux.HandleFunc("GET /eth/v1/beacon/execution_payload_envelopes/{id}", s.getEnvelope)
	return mux
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // fails only if the client has gone
}

func writeData(w http.ResponseWriter, data any) { writeJSON(w, http.StatusOK, object{"data": data}) }

// writeState answers with data that depends on the chain's head.
func writeState(w http.ResponseWriter, data any) {
	writeJSON(w, http.StatusOK, object{"data": data, "execution_optimistic": false, "finalized": false})
}

func writeError(w http.ResponseWriter, status int, message string) {
	writeJSON(w, status, object{"code": status, "message": message})
}

func versionText(version eth.Version) string { return hexutil.Encode(version[:]) }

func (s *Server) getVersion(w http.ResponseWriter, _ *http.Request) {
	version := s.habits().version + " (Tollgate/scripted)"
	if s.options.Caplin {
		version = "Caplin/3.5.5 linux/amd64"
	}
	writeData(w, object{"version": version})
}

func (s *Server) getGenesis(w http.ResponseWriter, _ *http.Request) {
	n := s.plan.network
	writeData(w, object{
		"genesis_time":            text(n.GenesisTime.Unix()),
		"genesis_validators_root": text(n.GenesisValidatorsRoot),
		"genesis_fork_version":    versionText(n.GenesisVersion),
	})
}

func (s *Server) getSpec(w http.ResponseWriter, _ *http.Request) {
	n, forks := s.plan.network, s.forks()
	var blobSchedule []object
	for _, limit := range n.BlobSchedule {
		blobSchedule = append(blobSchedule, object{"EPOCH": text(limit.Epoch), "MAX_BLOBS_PER_BLOCK": text(limit.MaxBlobs)})
	}
	spec := object{
		"CONFIG_NAME":                 "scripted",
		"PRESET_BASE":                 "mainnet",
		"SECONDS_PER_SLOT":            text(n.SlotDuration.Seconds()),
		"SLOTS_PER_EPOCH":             text(n.SlotsPerEpoch),
		"GENESIS_FORK_VERSION":        versionText(n.GenesisVersion),
		"LATER_FORK_EPOCH":            text(cmp.Or(forks.UnsupportedEpoch, s.plan.script.UnknownForkEpoch, eth.Never)),
		"LATER_FORK_VERSION":          "0xf0000038",
		"MAX_BLOBS_PER_BLOCK_ELECTRA": text(n.MaxBlobsElectra),
		"BLOB_SCHEDULE":               blobSchedule,
		"DOMAIN_BEACON_PROPOSER":      "0x00000000",
		"DOMAIN_APPLICATION_BUILDER":  "0x00000001",
	}
	if length := s.plan.script.IzarSlotLength; length.Duration > 0 {
		spec["SLOT_DURATION_MS_IZAR"] = text(length.Milliseconds())
	}
	for name, epoch := range *cmp.Or(s.rules.Load(), new(n.Rules())) {
		spec[name] = text(epoch)
	}
	for fork := range eth.Forks() {
		name := strings.ToUpper(fork.String())
		spec[name+"_FORK_VERSION"], spec[name+"_FORK_EPOCH"] = versionText(forks.Forks[fork].Version), text(forks.Start(fork))
	}
	if s.plan.script.Mainnet && !s.plan.script.HasGloas() { // as a node that has never heard of later forks
		maps.DeleteFunc(spec, func(key string, _ any) bool {
			return strings.HasPrefix(key, "GLOAS") || strings.HasPrefix(key, "HEZE") || strings.HasPrefix(key, "IZAR") || strings.HasPrefix(key, "LATER")
		})
	}
	writeData(w, spec)
}

func (s *Server) getForkSchedule(w http.ResponseWriter, _ *http.Request) {
	n := s.plan.network
	var schedule []object
	previous := n.GenesisVersion
	fork := func(current eth.Version, epoch uint64) {
		schedule = append(schedule, object{"previous_version": versionText(previous), "current_version": versionText(current), "epoch": text(epoch)})
		previous = current
	}
	fork(n.GenesisVersion, 0)
	for _, early := range s.plan.earlyForks() {
		fork(early.version, early.epoch)
	}
	for f := range eth.Forks() {
		if at, scheduled := s.forks().Forks[f]; scheduled {
			fork(at.Version, at.Epoch)
		}
	}
	writeData(w, schedule)
}

func (s *Server) latest() step {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current
}

func (s *Server) getSyncing(w http.ResponseWriter, _ *http.Request) {
	head := s.latest().head.slot
	distance := max(s.plan.network.SlotAt(time.Now()), head) - head
	writeData(w, object{
		"head_slot": text(head), "sync_distance": text(distance), "is_syncing": false, "is_optimistic": false, "el_offline": false,
	})
}

// blockIn returns the block that a request names, or answers the request and returns nil.
func (s *Server) blockIn(w http.ResponseWriter, r *http.Request) *block {
	b := s.latest().head
	id := r.PathValue("id")
	if _, err := strconv.ParseUint(id, 10, 64); err == nil {
		b = s.publishedIn(id)
	} else if id == "finalized" {
		b = s.plan.finalizedAt(b)
	} else if id != "head" {
		root, err := eth.ParseHash(id)
		if err != nil {
			writeError(w, http.StatusBadRequest, `a block id must be "head", "finalized", a slot or a root`)
			return nil
		}
		s.mu.Lock()
		b = s.blocks[root]
		s.mu.Unlock()
	}
	if b == nil || id != "head" && s.deniesBlocks.Load() {
		writeError(w, http.StatusNotFound, "block not found")
		return nil
	}
	return b
}

// getBlindedBlock gives only the fields that a relay reads.
func (s *Server) getBlindedBlock(w http.ResponseWriter, r *http.Request) {
	if b := s.blockIn(w, r); b != nil && s.plan.network.InGloas(b.slot) {
		writeError(w, http.StatusBadRequest, "Gloas has no blinded blocks")
	} else if b != nil {
		header := object{"block_hash": text(b.hash), "gas_limit": text(s.plan.gasLimit)}
		writeState(w, object{"message": object{"body": object{"execution_payload_header": header}}})
	}
}

func (s *Server) getHeader(w http.ResponseWriter, r *http.Request) {
	head, b := s.latest().head, s.blockIn(w, r)
	if b == nil {
		return
	}
	writeState(w, object{"root": text(b.root), "canonical": head.descendsFrom(b) || s.extendsChain(b), "header": &phase0.SignedBeaconBlockHeader{
		Message: &phase0.BeaconBlockHeader{
			Slot:          phase0.Slot(b.slot),
			ProposerIndex: phase0.ValidatorIndex(s.plan.Slot(b.slot).Final().Attributes.ProposerIndex),
			ParentRoot:    phase0.Root(b.parentRoot()),
			StateRoot:     phase0.Root(s.stateRoot(b)),
		},
	}})
}

// DenyBlocks has the node deny, from now on, every block that is asked for by root or slot.
func (s *Server) DenyBlocks() { s.deniesBlocks.Store(true) }

// DenyDuties fails every request for proposers from now on.
func (s *Server) DenyDuties() { s.deniesDuties.Store(true) }

func (s *Server) getDuties(w http.ResponseWriter, r *http.Request) {
	if s.deniesDuties.Load() {
		writeError(w, http.StatusServiceUnavailable, "the node is busy")
		return
	}
	network, now := s.plan.network, s.latest()
	epoch, err := strconv.ParseUint(r.PathValue("epoch"), 10, 64)
	if err != nil || epoch > network.Epoch(network.SlotAt(time.Now()))+1 {
		writeError(w, http.StatusBadRequest, "duties are known up to the next epoch")
		return
	}
	var duties []object
	for i, index := range s.proposers(epoch, now) {
		slot := auction.Slot(epoch*network.SlotsPerEpoch + uint64(i))
		duties = append(duties, object{
			"slot":            text(slot),
			"validator_index": text(index),
			"pubkey":          keyText(s.plan.validatorKeyAt(min(slot, now.slot()), int(index))),
		})
	}
	writeJSON(w, http.StatusOK, object{"data": duties, "dependent_root": text(s.dependentRoot(epoch, now)), "execution_optimistic": false})
}

// proposers lists an epoch's proposers as a feed sees them at a step.
func (s *Server) proposers(epoch uint64, now step) []uint64 {
	proposers := make([]uint64, s.plan.network.SlotsPerEpoch)
	for i := range proposers {
		switch slot := auction.Slot(epoch*s.plan.network.SlotsPerEpoch + uint64(i)); {
		case slot < now.slot():
			proposers[i] = s.plan.Slot(slot).Final().Attributes.ProposerIndex
		case slot == now.slot():
			proposers[i] = now.opens.Attributes.ProposerIndex
		case s.plan.isRedrawn(slot, now.slot()):
			proposers[i] = (s.plan.usualProposer(slot) + 1) % uint64(s.plan.script.Validators)
		default:
			proposers[i] = s.plan.usualProposer(slot)
		}
	}
	return proposers
}

// dependentRoot changes exactly when an epoch's duties do.
func (s *Server) dependentRoot(epoch uint64, now step) auction.Hash {
	return s.plan.digest("duties", epoch, s.proposers(epoch, now))
}
