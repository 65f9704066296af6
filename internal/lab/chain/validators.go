package chain

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	maxRequestSize = 32 << 20
	// maxUnfiltered is the most validators that are listed when none is named.
	maxUnfiltered = 100_000
)

// validatorSet is the chain's validators, all of them active.
type validatorSet struct {
	keys []auction.PublicKey
	// indices goes by the end of a key, to keep a million of them small.
	indices map[[8]byte]int32
}

func newValidatorSet(count int) *validatorSet {
	set := &validatorSet{keys: ethtest.ValidatorKeys(count), indices: make(map[[8]byte]int32, count)}
	for i, key := range set.keys {
		set.indices[[8]byte(key[40:])] = int32(i)
	}
	return set
}

// findValidator takes an index, or a key that a slot's state has.
func (p *Plan) findValidator(slot auction.Slot, id string) (index int, found bool) {
	v := p.validators()
	if key, err := eth.ParseValidatorKey(id); err == nil && p.network.InIzar(slot) {
		for index := range v.keys {
			if p.validatorKeyAt(slot, index) == key {
				return index, true
			}
		}
		return 0, false
	}
	if key, err := eth.ParsePublicKey(id); err == nil {
		index = int(v.indices[[8]byte(key[40:])])
		return index, v.keys[index] == key
	}
	index, err := strconv.Atoi(id)
	return index, err == nil && index >= 0 && index < len(v.keys)
}

func (p *Plan) describeValidator(slot auction.Slot, index int) object {
	balance := text(p.stakeAt(slot, index))
	return object{"index": text(index), "balance": balance, "status": "active_ongoing", "validator": object{
		"pubkey":                       keyText(p.validatorKeyAt(slot, index)),
		"withdrawal_credentials":       text(auction.Hash{}),
		"effective_balance":            balance,
		"slashed":                      false,
		"activation_eligibility_epoch": "0",
		"activation_epoch":             "0",
		"exit_epoch":                   text(eth.Never),
		"withdrawable_epoch":           text(eth.Never),
	}}
}

func (s *Server) getValidator(w http.ResponseWriter, r *http.Request) {
	head := s.latest().head.slot
	if index, found := s.plan.findValidator(head, r.PathValue("id")); found {
		writeState(w, s.plan.describeValidator(head, index))
	} else {
		writeError(w, http.StatusNotFound, "validator not found")
	}
}

func (s *Server) getValidators(w http.ResponseWriter, r *http.Request) {
	ids := strings.FieldsFunc(strings.Join(r.URL.Query()["id"], ","), func(c rune) bool { return c == ',' })
	s.listValidators(w, ids)
}

func (s *Server) postValidators(w http.ResponseWriter, r *http.Request) {
	var request struct{ IDs []string }
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestSize)).Decode(&request); err != nil {
		writeError(w, http.StatusBadRequest, err.Error())
		return
	}
	s.listValidators(w, request.IDs)
}

func (s *Server) listValidators(w http.ResponseWriter, ids []string) {
	set, head := s.plan.validators(), s.latest().head.slot
	if len(ids) == 0 {
		if len(set.keys) > maxUnfiltered {
			writeError(w, http.StatusBadRequest, "too many validators to list: name the ones you want")
			return
		}
		for index := range set.keys {
			ids = append(ids, text(index))
		}
	}
	rows := []object{}
	for _, id := range ids {
		if index, found := s.plan.findValidator(head, id); found {
			rows = append(rows, s.plan.describeValidator(head, index))
		}
	}
	writeState(w, rows)
}
