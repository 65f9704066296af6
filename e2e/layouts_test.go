package e2e

import (
	"bytes"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// otherLayouts turn a Gloas submission, which has no execution requests, into the forms that other programs use.
var otherLayouts = []struct {
	name, contentType string
	encode            func(*testing.T, ethtest.Submission) []byte
}{
	{"alloy 2.4.1's three lists of requests", sszType, func(_ *testing.T, s ethtest.Submission) []byte {
		ssz := s.SSZ()
		return slices.Concat(ssz[:len(ssz)-5*4], bytes.Repeat([]byte{3 * 4, 0, 0, 0}, 3))
	}},
	{"a parent root that the offsets leave out", sszType, func(_ *testing.T, s ethtest.Submission) []byte {
		return slices.Insert(s.SSZ(), submission.TraceSize, make([]byte, 32)...)
	}},
	{"a payload with no access list", sszType, func(t *testing.T, s ethtest.Submission) []byte {
		sections, err := submission.CutSections(eth.Gloas, s.SSZ())
		require.NoError(t, err)
		frame, err := submission.JoinFrame(eth.Fulu, s.Trace.Encoded(), sections.DenebExecution(), 0, sections.Requests)
		require.NoError(t, err)
		return frame
	}},
	{"alloy 2.4.1's three lists of requests", jsonType, reshaped(func(s map[string]any) {
		maps.DeleteFunc(s["execution_requests"].(map[string]any), func(list string, _ any) bool { return list == "builder_deposits" || list == "builder_exits" })
	})},
	{"a parent root inside the trace", jsonType, reshaped(func(s map[string]any) {
		s["message"].(map[string]any)["parent_block_root"] = auction.Hash{1}.String()
	})},
	{"ultra sound's access list beside the payload", jsonType, reshaped(func(s map[string]any) {
		execution := s["execution_payload"].(map[string]any)
		s["block_access_list"] = execution["block_access_list"]
		delete(execution, "block_access_list")
	})},
}

func reshaped(change func(map[string]any)) func(*testing.T, ethtest.Submission) []byte {
	return func(t *testing.T, s ethtest.Submission) []byte {
		var object map[string]any
		require.NoError(t, json.Unmarshal(s.JSON(), &object))
		change(object)
		text, err := json.Marshal(object)
		require.NoError(t, err)
		return text
	}
}

func TestOtherGloasLayoutsAreToldWhichIsWanted(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s")
	parent := n.nextAuction().Final()
	bid := n.newBid(parent, 100*gwei)
	bid.Requests = nil
	s := bid.Submit(n.body(parent.Attributes.Slot, 0))
	for i, layout := range otherLayouts {
		t.Run(layout.name+", as "+layout.contentType, func(t *testing.T) {
			answer := n.insist(t, i%len(n.Relays()), bidsPath, layout.contentType, layout.encode(t, s))
			answer.requireRefusal(t, auction.Malformed)
			require.Contains(t, string(answer.body), "SignedBidSubmissionV6 from alloy 2.5.0")
		})
	}
	n.insist(t, usEast, bidsPath, sszType, s.SSZ()).require(t, http.StatusOK)
}
