package replicated

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordsThatComeDuringABatchShareTheNext(t *testing.T) {
	started, outcomes := make(chan [][]byte), make(chan error)
	b := batcher{work: func(records [][]byte) ([][]byte, error) { started <- records; return nil, <-outcomes }}
	first := b.add([][]byte{{1}})
	require.Equal(t, [][]byte{{1}}, <-started)

	second := b.add([][]byte{{1}, {2}})
	require.Same(t, second, b.add([][]byte{{2}, {3}}))
	failure := errors.New("no majority")
	outcomes <- failure
	require.Equal(t, [][]byte{{1}, {2}, {3}}, <-started)
	outcomes <- nil
	<-second.done
	require.ErrorIs(t, first.err, failure)
	require.NoError(t, second.err)
}

func TestFullBatchDoesNotWait(t *testing.T) {
	b := batcher{work: func(records [][]byte) ([][]byte, error) {
		if len(records) < fullBatch {
			<-t.Context().Done()
		}
		return nil, nil
	}}
	b.add([][]byte{{1}})
	full := make([][]byte, fullBatch)
	for i := range full {
		full[i] = []byte{byte(i), byte(i >> 8)}
	}
	_, err := b.do(t.Context(), full)
	require.NoError(t, err)
}
