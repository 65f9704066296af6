package xmss

import (
	"context"
	"crypto/sha3"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/crypto"
)

const (
	nodeSize = 20
	// subtreeHeight is the level of the tree that the library keeps. It rebuilds what is below as it signs.
	subtreeHeight = 13
	// batch is how many subtrees each core builds in one call of Grow. It is about a second of work.
	batch = 4
)

// The kinds of address, which keep the scheme's hashes apart.
const (
	chainAddress     = 0
	leafAddress      = 1
	nodeAddress      = 2
	secretAddress    = 5
	surrogateAddress = 8
	keyAddress       = 9
)

// Tree is a key, or the part of one that has been built.
type Tree struct {
	seed      Seed
	height    int
	parameter [nodeSize]byte
	// roots has those of the finished subtrees, from the left.
	roots []byte
	// public is worked out once, since a full key has half a million roots.
	public func() PublicKey
}

// NewTree takes up a key where an earlier Roots left it, or starts one if roots is empty.
// It trusts roots: wrong ones give another public key for the same leaves.
func NewTree(seed Seed, height int, roots []byte) (*Tree, error) {
	if height < MinHeight || height > MaxHeight {
		return nil, fmt.Errorf("a key's height is from %d to %d", MinHeight, MaxHeight)
	}
	t := &Tree{seed: seed, height: height, roots: slices.Clone(roots)}
	t.public = sync.OnceValue(t.derivePublic)
	if done, all := t.Progress(); len(roots)%nodeSize != 0 || done > all {
		return nil, fmt.Errorf("%d bytes are not the subtrees of a key of height %d", len(roots), height)
	}
	// The parameter is derived as secrets are, with the scheme's name and the range of leaves in its own place.
	copy(t.parameter[:], "leanXMSS")
	binary.BigEndian.PutUint32(t.parameter[16:], t.lastLeaf())
	copy(t.parameter[:], t.secret(keyAddress, 0, 0))
	return t, nil
}

// Origin returns all that the key follows from.
func (t *Tree) Origin() (_ Seed, height int) { return t.seed, t.height }

// Leaves counts the messages that the key can ever sign.
func (t *Tree) Leaves() uint64 { return 1 << t.height }

// Roots returns the work that has been done. It holds no secret.
func (t *Tree) Roots() []byte { return t.roots }

// Progress counts subtrees.
func (t *Tree) Progress() (done, all int) {
	return len(t.roots) / nodeSize, 1 << (t.height - subtreeHeight)
}

// Grow builds a few more subtrees on every core. If ctx ends, it keeps those that follow on without a gap.
func (t *Tree) Grow(ctx context.Context) {
	done, all := t.Progress()
	cores := runtime.GOMAXPROCS(0)
	built := make([][]byte, min(all-done, batch*cores))
	var taken atomic.Int64
	var workers sync.WaitGroup
	for range cores {
		workers.Go(func() {
			for ctx.Err() == nil {
				i := int(taken.Add(1)) - 1
				if i >= len(built) {
					return
				}
				first := uint32(done+i) << subtreeHeight //nolint:gosec // there are at most 2^19 subtrees
				built[i] = t.fold(t.leaves(first, 1<<subtreeHeight), 0, first)
			}
		})
	}
	workers.Wait()
	t.roots = append(t.roots, slices.Concat(built...)...) // subtrees are taken in order, and each is finished
}

// PublicKey is known once the whole tree is built.
func (t *Tree) PublicKey() (key PublicKey, grown bool) {
	if done, all := t.Progress(); done < all {
		return key, false
	}
	return t.public(), true
}

func (t *Tree) derivePublic() PublicKey {
	root := t.fold(slices.Clone(t.roots), subtreeHeight, 0)
	// Every key's path has 32 steps, so a lower tree gets a made-up sibling at each level above it.
	for level := uint32(t.height); level < MaxHeight; level++ { //nolint:gosec // NewTree bounds the height
		root = t.parent(level+1, 0, slices.Concat(root, t.secret(surrogateAddress, level, 1)))
	}
	return PublicKey(slices.Concat(t.parameter[:], root))
}

// fold hashes a row of nodes, which it overwrites, up to their root. The row's first node is above firstLeaf.
func (t *Tree) fold(row []byte, level, firstLeaf uint32) []byte {
	for len(row) > nodeSize {
		level++
		index := firstLeaf >> level
		for at := 0; at < len(row); at += 2 * nodeSize {
			copy(row[at/2:], t.parent(level, index, row[at:at+2*nodeSize]))
			index++
		}
		row = row[:len(row)/2]
	}
	return slices.Clone(row)
}

func (t *Tree) parent(level, index uint32, children []byte) []byte {
	return crypto.Keccak256(t.prefix(nil, nodeAddress, 0, level, index), children)[:nodeSize]
}

func (t *Tree) secret(kind byte, second, third uint32) []byte {
	return sha3.SumSHAKE256(append(t.prefix(nil, kind, 0, second, third), t.seed[:]...), nodeSize)
}

// prefix appends what every hash begins with: the parameter, and a compressed address of FIPS 205.
func (t *Tree) prefix(to []byte, kind byte, leaf, second, third uint32) []byte {
	to = append(append(to, t.parameter[:]...), 0, 0, 0, 0, 0, 0, 0, 0, 0, kind)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(to, leaf), second), third)
}

func (t *Tree) lastLeaf() uint32 { return ^uint32(0) >> (MaxHeight - t.height) }
