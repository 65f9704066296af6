package submission

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/payload"
)

// SplitSSZ cuts an SSZ submission into pieces, which may point into it.
func SplitSSZ(fork Fork, body []byte) (payload.Payload, error) {
	return (*RecentBlobs)(nil).SplitSSZ(fork, body)
}

// SplitSSZ spares the hashing of the blobs that it remembers.
func (r *RecentBlobs) SplitSSZ(fork Fork, body []byte) (payload.Payload, error) {
	pieces, err := (&reader{fork: fork, from: new(inMemory(body)), recent: r, namesLater: true}).submission(nil)
	pieces.NameAll()
	return pieces, err
}

// ReadSSZ cuts an SSZ submission into pieces that have memory of their own, and hashes each while the next is arriving.
// arrived, unless nil, is given each piece at once. The frame comes last. sight may be nil too.
func ReadSSZ(fork Fork, from io.Reader, recent *RecentBlobs, sight *Foresight, arrived func(payload.Piece)) (payload.Payload, error) {
	input := arrivingFrom(from)
	defer input.release()
	return (&reader{fork: fork, from: input, recent: recent, arrived: arrived}).submission(sight)
}

func (r *reader) submission(sight *Foresight) (payload.Payload, error) {
	fork := r.fork
	r.pieces = make(payload.Payload, 1)
	prefix, err := r.from.Peek(PrefixSize)
	outerLayout := layoutOf(prefix)
	r.err = cmp.Or(err, fork.checkLayout(outerLayout))
	// The requests come last, so their size is not known until the input ends.
	outerFixed, outer := r.open("submission", outerLayout, math.MaxInt)
	if r.err == nil && outer[0]+outer[1] > payload.MaxBytes {
		return nil, ErrTooManyPieces
	}
	innerFixed, inner := r.open(fork.String()+" execution payload", fork.executionLayout(), outer[0])
	frame := Sections{fork: fork, layout: outerLayout, Whole: outerFixed, execution: innerFixed, extraData: r.take(inner[0])}
	r.transactions(inner[1])
	frame.Withdrawals = r.take(inner[2])
	if fork >= Gloas {
		r.accessList(inner[3])
	}
	blobs, foreseen := r.blobs(outer[1], sight.blobsFor(fork, outerLayout.fixedSize+outer[0]+outer[1]))
	if frame.Requests = fork.noRequests(); foreseen == 0 {
		frame.Requests = r.rest()
	}
	if r.err != nil {
		return nil, r.refusal()
	}
	r.pieces[0] = r.piece(frame.Frame())
	pieces, err := Checked(r.pieces, blobs)
	if err != nil || foreseen == 0 {
		return pieces, err
	}
	sight.Foreseen(pieces)
	return pieces, r.confirm(pieces[len(pieces)-blobs:], blobs-foreseen)
}

// reader takes a submission apart in the order of its bytes. After an error it reads nothing more.
type reader struct {
	fork    Fork
	from    input
	pieces  payload.Payload
	recent  *RecentBlobs
	arrived func(payload.Piece)
	err     error
	// namesLater leaves all but the blobs for NameAll.
	namesLater bool
}

func (r *reader) piece(data []byte) payload.Piece {
	if r.namesLater {
		return payload.Piece{Data: data}
	}
	return r.passOn(payload.NewPiece(data))
}

func (r *reader) passOn(piece payload.Piece) payload.Piece {
	if r.err == nil && r.arrived != nil {
		r.arrived(piece)
	}
	return piece
}

// open reads the fixed part of a container of total bytes, and returns its variable fields' sizes.
func (r *reader) open(what string, l layout, total int) (fixed []byte, sizes []int) {
	if fixed = r.take(l.fixedSize); r.err == nil {
		if sizes, r.err = l.sizes(fixed, total); r.err != nil {
			r.err = r.fork.WrongLayout(what, r.err)
		}
	}
	if r.err != nil {
		return nil, make([]int, len(l.offsetsAt))
	}
	return fixed, sizes
}

func (r *reader) take(size int) (data []byte) {
	if r.err == nil {
		data, r.err = r.from.take(size)
	}
	return data
}

func (r *reader) rest() (data []byte) {
	if r.err == nil {
		data, r.err = r.from.rest()
	}
	return data
}

// nextBlob returns bytes that the following call overwrites.
func (r *reader) nextBlob() (blob []byte) {
	if r.err == nil {
		blob, r.err = r.from.nextBlob()
	}
	return blob
}

func (r *reader) refusal() error {
	if errors.Is(r.err, io.EOF) || errors.Is(r.err, io.ErrUnexpectedEOF) {
		r.err = errBadOffset
	}
	return Malformed("submission", r.err)
}

func (r *reader) transactions(size int) {
	count := 0
	if first, err := r.from.Peek(min(size, offsetSize)); err != nil {
		r.err = cmp.Or(r.err, err)
	} else if len(first) == offsetSize {
		count = min(readOffset(first), size) / offsetSize
	}
	if count >= payload.MaxPieces {
		r.err = ErrTooManyPieces
		return
	}
	_, sizes := r.open("transactions", allVariable(count), size)
	r.pieces = slices.Grow(r.pieces, len(sizes)+len(sizes)/8) // with room for the usual list and blobs
	for _, size := range sizes {
		r.pieces = append(r.pieces, r.piece(r.take(size)))
	}
}

// accessList puts the list's pieces before the transactions', which it follows in SSZ.
func (r *reader) accessList(size int) {
	run := r.take(min(size, accessListRun))
	if r.err == nil && rlpListSize(run) != size {
		r.err = errNotAList
	}
	runs := payload.Payload{r.piece(run)}
	for left := size - accessListRun; left > 0 && r.err == nil; left -= accessListRun {
		runs = append(runs, r.piece(r.take(min(left, accessListRun))))
	}
	r.pieces = slices.Insert(r.pieces, 1, runs...)
}

// blobs reads a blobs bundle, but for the last few if they are known: it has only foreseen those.
func (r *reader) blobs(size int, known []payload.Piece) (count, foreseen int) {
	_, sizes := r.open("blobs bundle", allVariable(3), size)
	if count = sizes[2] / blobSize; sizes[2]%blobSize != 0 {
		r.err = errors.New("the last blob is cut short")
	}
	r.err = cmp.Or(r.err, checkBundle(r.fork, sizes[0], sizes[1], count))
	commitments, proofs := r.take(sizes[0]), r.take(sizes[1])
	if r.err != nil {
		return count, 0
	}
	proofBytes := r.fork.ProofsPerBlob() * PointSize
	row := func(i int) (commitment, itsProofs []byte) {
		return commitments[i*PointSize:][:PointSize], proofs[i*proofBytes:][:proofBytes]
	}
	last := lastKnown(known, count, row)
	for i := range count - len(last) {
		if blob := r.nextBlob(); r.err == nil {
			commitment, itsProofs := row(i)
			r.pieces = append(r.pieces, r.passOn(r.recent.Piece(commitment, itsProofs, blob)))
		}
	}
	for _, piece := range last {
		r.pieces = append(r.pieces, r.passOn(piece))
	}
	return count, len(last)
}
