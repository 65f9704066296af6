package chain

import (
	"net/http"
	"strings"
)

// produceBlock builds on the node's head. Of the block it gives only the fields that its attributes fix.
func (s *Server) produceBlock(w http.ResponseWriter, r *http.Request) {
	a, query := s.latest().opens.Attributes, r.URL.Query()
	gloas := s.plan.network.InGloas(a.Slot)
	if r.PathValue("slot") != text(a.Slot) || gloas != (r.Method == http.MethodPost) ||
		!query.Has("skip_randao_verification") || query.Get("randao_reveal") != "0xc0"+strings.Repeat("0", 190) {
		writeError(w, http.StatusBadRequest, "cannot produce that block")
		return
	}
	known := beaconAttributes(a)
	payload := object{
		"parent_hash": text(a.ParentHash), "block_number": text(a.ParentNumber + 1),
		"timestamp": known["timestamp"], "prev_randao": known["prev_randao"], "withdrawals": known["withdrawals"],
	}
	block := object{"slot": text(a.Slot), "proposer_index": text(a.ProposerIndex), "parent_root": text(a.ParentRoot)}
	contents := object{"block": block}
	if !gloas {
		block["body"] = object{"execution_payload": payload}
	} else if query.Get("include_payload") == "true" {
		contents["execution_payload_envelope"] = object{"payload": payload}
	}
	writeData(w, contents)
}
