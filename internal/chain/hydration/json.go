package hydration

import (
	"bytes"
	"cmp"
	"errors"
	"strconv"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
)

// maxJSONValues keeps a body of tiny values from taking many times its size to decode.
const maxJSONValues = 3 * maxItems

// bidJSON has the members in which V1 differs from a whole submission. The rest make its frame.
type bidJSON struct {
	Execution struct {
		Transactions []hexutil.Bytes           `json:"transactions,omitzero"`
		AccessList   *accountsJSON             `json:"block_access_list,omitzero"`
		Rest         map[string]jsontext.Value `json:",embed"`
	} `json:"execution_payload"`
	Bundle *bundleJSON               `json:"blobs_bundle,omitzero"`
	Rest   map[string]jsontext.Value `json:",embed"`
}

type accountsJSON struct {
	Keys []keyJSON       `json:"refs"`
	New  []hexutil.Bytes `json:"new_items"`
}

type bundleJSON struct {
	Commitments []hexutil.Bytes `json:"commitments"`
	New         []struct {
		Proofs     []hexutil.Bytes `json:"proof"`
		Commitment hexutil.Bytes   `json:"commitment"`
		Blob       hexutil.Bytes   `json:"blob"`
	} `json:"new_items"`
}

// keyJSON is a number at helix, and a string at ultra sound.
type keyJSON uint64

func (k *keyJSON) UnmarshalJSON(text []byte) error {
	if len(text) > len(`"18446744073709551615"`) {
		return strconv.ErrRange // ParseUint's own error would quote it whole
	}
	key, err := strconv.ParseUint(string(bytes.Trim(text, `"`)), 10, 64)
	*k = keyJSON(key)
	return err
}

// ParseJSON reads a submission in V1, the only version that has a JSON form.
func ParseJSON(fork eth.Fork, body []byte) (*Bid, error) {
	b, err := parseJSON(fork, body)
	if err != nil {
		return nil, submission.Malformed("dehydrated submission", err)
	}
	return b, nil
}

func parseJSON(fork eth.Fork, body []byte) (*Bid, error) {
	if bytes.Count(body, []byte(",")) > maxJSONValues {
		return nil, errTooManyItems
	}
	var s bidJSON
	if err := json.Unmarshal(body, &s); err != nil {
		return nil, err
	}
	accounts := s.Execution.AccessList
	if s.Bundle == nil || (accounts != nil) != (fork >= eth.Gloas) {
		return nil, errors.New("it needs a blobs_bundle, and a block_access_list only from Gloas on")
	}
	b, err := s.frameOnly(fork)
	if err != nil {
		return nil, err
	}
	for _, transaction := range s.Execution.Transactions {
		b.addTransaction(V1, transaction)
	}
	if accounts != nil {
		accounts.addTo(b)
	}
	return b, s.Bundle.addTo(b)
}

func (s bidJSON) frameOnly(fork eth.Fork) (*Bid, error) {
	s.Execution.Transactions, s.Execution.AccessList, s.Bundle = nil, nil, nil
	text, err := json.Marshal(s)
	if err != nil {
		return nil, err
	}
	frame, err := eth.FrameFromJSON(fork, text)
	if err != nil {
		return nil, err
	}
	return newBid(fork, frame, nextNew)
}

func (a *accountsJSON) addTo(b *Bid) {
	for _, key := range a.Keys {
		b.lists[Account].keys = append(b.lists[Account].keys, uint64(key))
	}
	for _, account := range a.New {
		b.addAccount(account)
	}
}

func (bundle *bundleJSON) addTo(b *Bid) (err error) {
	for _, commitment := range bundle.Commitments {
		err = cmp.Or(err, b.addCommitment(commitment))
	}
	for _, item := range bundle.New {
		var proofs []byte
		for _, proof := range item.Proofs {
			proofs = append(proofs, proof...)
		}
		if err := b.addBlob(item.Commitment, proofs, item.Blob); err != nil {
			return err
		}
	}
	return err
}
