package message

import "github.com/tollgate-relay/tollgate/internal/base/codec"

// kinds has every message. Package codec says which changes a rolling upgrade allows.
var kinds codec.Union

// Encode returns a message's bytes.
func Encode(m Message) []byte { return kinds.Marshal(m) }

// Decode is the inverse of Encode. The message keeps no reference to data.
func Decode(data []byte) (Message, error) { return kinds.Unmarshal(data) }
