package eth

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	hex "github.com/tmthrgd/go-hex"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	runDigits = 2 * payload.RunBytes
	// liftedMark stands for 0x and the digits that were lifted. No other field takes a string that starts so.
	liftedMark = '!'
	// maxSpareRuns is a blob's worth.
	maxSpareRuns = 8
	// maxUnlifted bounds what the decoder must buffer of one string.
	maxUnlifted = 1 << 20
	// maxOutline bounds all the text that does not become pieces, since the decoder may hold any of it several times over.
	// It has room for twice the deposits that a block may have before Gloas.
	maxOutline = 8 << 20
)

var (
	errLongString  = errors.New("a string of over 1 MiB must be plain hex")
	errLongOutline = auction.Refuse(auction.TooLarge, "a JSON submission may take 8 MiB besides its transactions, access list and blobs")
)

// hexLifter passes on JSON text without the bulk of its long hex strings, which it decodes in whole runs.
// The JSON decoder would buffer each such string whole, and scan it a byte at a time. Runs of white space are shortened too.
type hexLifter struct {
	from *bufio.Reader
	// passed counts the bytes given out, and taken those of them that next has read.
	passed, taken int64
	// openedAt is what passed was just after the last opening quote.
	openedAt int64
	// inString is set between quotes, opened just after the first, and escaped just after a backslash.
	inString, opened, escaped bool
	// lifted has the runs for the mark at each place.
	lifted map[int64]submission.Rope
	spare  submission.Rope
	joined []byte
}

var lifters = sync.Pool{New: func() any { return &hexLifter{from: bufio.NewReaderSize(nil, 4*runDigits)} }}

func newHexLifter(from io.Reader) *hexLifter {
	l, _ := lifters.Get().(*hexLifter)
	l.from.Reset(from)
	l.lifted = map[int64]submission.Rope{}
	return l
}

func (l *hexLifter) release() {
	l.from.Reset(nil)
	*l = hexLifter{from: l.from, spare: l.spare}
	lifters.Put(l)
}

// Read waits for input only if it has nothing to return.
func (l *hexLifter) Read(p []byte) (n int, err error) {
	p = p[:min(len(p), l.from.Size())]
	for n < len(p) && (n == 0 || l.hasQuoteNear()) {
		if l.opened {
			l.openedAt = l.passed
		}
		if l.inString && l.passed-l.openedAt > maxUnlifted {
			return n, errLongString
		}
		if l.outline() > maxOutline+maxUnlifted+int64(l.from.Size()) { // the decoder may have read so far ahead
			return n, errLongOutline
		}
		if l.opened && l.lift() {
			p[n], n, l.passed = liftedMark, n+1, l.passed+1
			continue
		}
		if _, err := l.from.Peek(1); err != nil {
			return n, err
		}
		text, _ := l.from.Peek(min(l.from.Buffered(), len(p)-n))
		between := !l.inString
		size, _ := l.from.Discard(copy(p[n:], text[:l.follow(text)]))
		if between {
			size = len(slices.CompactFunc(p[n:n+size], func(a, b byte) bool { return isSpace(a) && isSpace(b) }))
		}
		n, l.passed = n+size, l.passed+int64(size)
	}
	return n, nil
}

func isSpace(c byte) bool { return c == ' ' || c == '\n' || c == '\t' || c == '\r' }

func (l *hexLifter) outline() int64 { return l.passed - l.taken }

func (l *hexLifter) hasQuoteNear() bool {
	text, _ := l.from.Peek(min(l.from.Buffered(), runDigits))
	return bytes.IndexByte(text, '"') >= 0
}

// follow goes through text as far as the next quote, and returns how far that is.
func (l *hexLifter) follow(text []byte) int {
	before, _, quoted := bytes.Cut(text, []byte(`"`))
	backslashes := len(before) - len(bytes.TrimRight(before, `\`))
	if l.escaped = (backslashes%2 == 1) != (l.escaped && backslashes == len(before)); !quoted {
		return len(text)
	}
	if !l.escaped {
		l.inString, l.opened = !l.inString, !l.inString
	}
	l.escaped = false
	return len(before) + 1
}

// lift takes all the whole runs with which a string starts.
func (l *hexLifter) lift() (lifted bool) {
	l.opened = false
	for prefix := "0x"; ; prefix = "" {
		digits, prefixed := bytes.CutPrefix(l.peekInString(len(prefix)+runDigits), []byte(prefix))
		if !prefixed || len(digits) != runDigits {
			return lifted
		}
		if len(l.spare) == 0 {
			l.spare = append(l.spare, make([]byte, payload.RunBytes))
		}
		if _, err := hex.Decode(l.spare[0], digits); err != nil {
			return lifted
		}
		l.lifted[l.passed], lifted = append(l.lifted[l.passed], l.spare[0]), true
		l.spare = slices.Delete(l.spare, 0, 1)
		_, _ = l.from.Discard(len(prefix) + runDigits) // they are buffered
	}
}

// peekInString returns the next bytes, or nil as soon as the string or the input is seen to end within them.
func (l *hexLifter) peekInString(size int) (text []byte) {
	for len(text) < size {
		more, err := l.from.Peek(min(max(len(text)+1, l.from.Buffered()), size))
		if err != nil || bytes.IndexByte(more[len(text):], '"') >= 0 {
			return nil
		}
		text = more
	}
	return text
}

// next reads a string of hex from a decoder of this text. All of its runs but the last have payload.RunBytes.
func (l *hexLifter) next(d *jsontext.Decoder) (runs submission.Rope, err error) {
	var last hexBytes
	if d.PeekKind() != '"' {
		return nil, json.UnmarshalDecode(d, &last)
	}
	quoted, err := d.ReadValue()
	if err != nil {
		return nil, err
	}
	l.taken += int64(len(quoted))
	text := quoted[1 : len(quoted)-1]
	if bytes.IndexByte(text, '\\') >= 0 {
		text, _ = jsontext.AppendUnquote(nil, quoted) // the decoder has checked it
	}
	place := d.InputOffset() - int64(len(quoted)) + 1
	if runs = l.lifted[place]; runs != nil {
		delete(l.lifted, place)
		text = append([]byte("0x"), text[1:]...)
	}
	err = last.UnmarshalText(text)
	for run := range slices.Chunk(last, payload.RunBytes) {
		if len(run) < len(last) { // an escape ended the lifting
			run = slices.Clone(run)
		}
		runs = append(runs, run)
	}
	return runs, err
}

// join takes back some runs, and returns their bytes, which the next call overwrites.
func (l *hexLifter) join(runs submission.Rope) []byte {
	l.joined = slices.Grow(l.joined[:0], runs.Size())
	for _, run := range runs {
		if l.joined = append(l.joined, run...); len(run) == payload.RunBytes && len(l.spare) < maxSpareRuns {
			l.spare = append(l.spare, run)
		}
	}
	return l.joined
}
