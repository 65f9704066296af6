package xmss

import (
	"context"
	"crypto/rand"
	"testing"

	library "ethereum.github.io/eth-xmss-vrf/go"
	"github.com/stretchr/testify/require"
)

func newSeed() (seed Seed) {
	rand.Read(seed[:])
	return seed
}

func grown(t *testing.T, seed Seed, height int, roots []byte) *Tree {
	t.Helper()
	tree, err := NewTree(seed, height, roots)
	require.NoError(t, err)
	for done, all := tree.Progress(); done < all; done, _ = tree.Progress() {
		tree.Grow(t.Context())
	}
	return tree
}

func TestAResumedTreeIsTheLibrarysKey(t *testing.T) {
	const height = MinHeight + 1
	seed := newSeed()
	theirs, err := library.XmssSecretKeyFromSeed(seed, height)
	require.NoError(t, err)
	defer theirs.Close()
	want, err := theirs.PublicKey()
	require.NoError(t, err)

	whole := grown(t, seed, height, nil)
	for _, tree := range []*Tree{whole, grown(t, seed, height, whole.Roots()[:nodeSize])} {
		got, _ := tree.PublicKey()
		require.Equal(t, PublicKey(want), got)
	}

	signature, err := whole.Sign([32]byte{1}, 1<<height-1)
	require.NoError(t, err)
	require.NoError(t, Verify(PublicKey(want), [32]byte{1}, signature))
	require.Error(t, Verify(PublicKey(want), [32]byte{2}, signature))
}

// The library rebuilds the subtree that it signs in, and refuses if that differs from ours.
func TestTheLastSubtreeOfAFullKeyIsTheLibrarys(t *testing.T) {
	const subtrees = 1 << (MaxHeight - subtreeHeight)
	tree := grown(t, newSeed(), MaxHeight, make([]byte, (subtrees-1)*nodeSize))
	_, err := tree.Sign([32]byte{1}, 1<<MaxHeight-1)
	require.NoError(t, err)
	_, err = tree.Sign([32]byte{1}, 0)
	require.Error(t, err, "the first subtree was never built")
}

func TestAnUnfinishedKeySignsNothing(t *testing.T) {
	tree, err := NewTree(newSeed(), MinHeight, nil)
	require.NoError(t, err)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	tree.Grow(stopped)
	_, err = tree.Sign([32]byte{}, 0)
	require.ErrorContains(t, err, "not finished")

	for _, size := range []int{nodeSize - 1, 2 * nodeSize} {
		_, err = NewTree(newSeed(), MinHeight, make([]byte, size))
		require.Error(t, err)
	}
}

func BenchmarkSubtree(b *testing.B) {
	tree, err := NewTree(newSeed(), MaxHeight, nil)
	require.NoError(b, err)
	for b.Loop() {
		tree.fold(tree.leaves(0, 1<<subtreeHeight), 0, 0)
	}
}
