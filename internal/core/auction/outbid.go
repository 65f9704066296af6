package auction

import (
	"encoding/hex"
	"strings"
)

const outbidOn = "on "

// OutbidOn refuses a bid that names no parent beacon root and has not been read. Only its whole block would
// show which root it is built on, so the answer says where it is beaten. The detail's form is part of the builders' stream.
func OutbidOn(root Hash) *Refusal { return &Refusal{Code: Outbid, Detail: outbidOn + root.String()} }

// BeatenOn undoes OutbidOn.
func (r *Refusal) BeatenOn() (root Hash, named bool) {
	digits, named := strings.CutPrefix(r.Detail, outbidOn+"0x")
	if r.Code != Outbid || !named || len(digits) != hex.EncodedLen(len(root)) {
		return root, false
	}
	_, err := hex.Decode(root[:], []byte(digits))
	return root, err == nil
}
