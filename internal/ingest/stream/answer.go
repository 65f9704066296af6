package stream

import (
	"bytes"
	"errors"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The codes of answers that are not refusals.
const (
	// Welcome accepts a Hello.
	Welcome auction.Code = "welcome"
	// Saved acknowledges a bid.
	Saved auction.Code = "saved"
	// Taken says that the builder's uploads may skip a blob.
	Taken auction.Code = "taken"
)

const maxDetailBytes = 1 << 10

// Answer is the relay's last word on a bid or on the handshake.
type Answer struct {
	Code   auction.Code
	Detail string
}

// AnswerOf returns what a builder is told of a refusal.
func AnswerOf(r *auction.Refusal) Answer { return Answer{Code: r.Code, Detail: r.Detail} }

// Record encodes the answer as its code, a space and its detail.
func (a Answer) Record(id uint64) Record {
	detail := a.Detail[:min(len(a.Detail), maxDetailBytes)]
	return Record{Kind: KindAnswer, ID: id, Body: []byte(string(a.Code) + " " + detail)}
}

// ParseAnswer decodes the body of a KindAnswer record.
func ParseAnswer(body []byte) (Answer, error) {
	code, detail, _ := bytes.Cut(body, []byte(" "))
	if len(code) == 0 {
		return Answer{}, errors.New("answer has no code")
	}
	return Answer{Code: auction.Code(code), Detail: string(detail)}, nil
}
