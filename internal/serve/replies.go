package serve

import (
	"bytes"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// maxReplies covers each of the three forms, for the three slots that a relay remembers.
const maxReplies = 9

// payloadReplies encodes each payload once. A published block is public, and anyone
// could otherwise send it over and over, and have megabytes encoded and held each time.
type payloadReplies struct {
	mu     sync.Mutex
	recent []payloadReply
}

type replyForm struct {
	root           auction.Hash
	isSSZ, gzipped bool
}

type payloadReply struct {
	form   replyForm
	encode func() ([]byte, error)
}

func (p *payloadReplies) get(form replyForm, fork eth.Fork, pieces payload.Payload) ([]byte, error) {
	p.mu.Lock()
	i := slices.IndexFunc(p.recent, func(reply payloadReply) bool { return reply.form == form })
	if i < 0 {
		reply := payloadReply{form, sync.OnceValues(func() ([]byte, error) { return form.encode(fork, pieces) })}
		p.recent, i = append([]payloadReply{reply}, p.recent[:min(len(p.recent), maxReplies-1)]...), 0
	}
	encode := p.recent[i].encode
	p.mu.Unlock()
	return encode()
}

func (f replyForm) encode(fork eth.Fork, pieces payload.Payload) ([]byte, error) {
	reply, err := eth.PayloadReply(fork, pieces, f.isSSZ)
	if err != nil || !f.gzipped {
		return reply, err
	}
	// Huffman coding alone halves hex, which saves a distant proposer a round trip or two.
	packed := bytes.NewBuffer(make([]byte, 0, len(reply)*9/16))
	writer, _ := gzip.NewWriterLevel(packed, gzip.HuffmanOnly)
	_, _ = writer.Write(reply)
	_ = writer.Close()
	return packed.Bytes(), nil
}
