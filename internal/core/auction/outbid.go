package auction

import (
	"encoding/hex"
	"strings"
)

const beatenOn = "on "

// UnneededOn answers a bid that names no parent beacon root, has not been read, and is beaten if it is built on this one.
// Only its whole block would show that, so the answer is not final. The detail's form is part of the builders' stream.
func UnneededOn(root Hash) *Refusal {
	return &Refusal{Code: NotNeeded, Detail: beatenOn + root.String()}
}

// BeatenOn undoes UnneededOn. Relays of v0.6.0 give that answer the code Outbid.
func (r *Refusal) BeatenOn() (root Hash, named bool) {
	digits, named := strings.CutPrefix(r.Detail, beatenOn+"0x")
	if r.Code != NotNeeded && r.Code != Outbid || !named || len(digits) != hex.EncodedLen(len(root)) {
		return root, false
	}
	_, err := hex.Decode(root[:], []byte(digits))
	return root, err == nil
}
