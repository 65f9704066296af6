package main

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

const firstTimestamp, epochSeconds = 1_700_000_000, 384

// signAhead fills the cache for a later run with -filled.
func signAhead() { signed(firstTimestamp + epochSeconds) }

// signAgain registers every validator twice, the second time with a later timestamp. Each batch goes to every relay, as a sidecar's does.
func signAgain() {
	for pass, label := range []string{"first ", "again "} {
		if pass == 0 && *filled {
			continue
		}
		all := signed(firstTimestamp + int64(pass)*epochSeconds)
		start := time.Now()
		var sending sync.WaitGroup
		for i, body := range slices.Collect(slices.Chunk(all, *batch*eth.RegistrationSize)) {
			time.Sleep(time.Until(start.Add(time.Duration(float64(i**batch) / *rate * float64(time.Second)))))
			for _, relay := range relays {
				sending.Go(func() {
					request := must(http.NewRequestWithContext(ctx, http.MethodPost, relay+"/eth/v1/builder/validators", bytes.NewReader(body)))
					request.Header.Set("Content-Type", "application/octet-stream")
					request.Close = true
					send(client(i%40_000), label, request)
				})
			}
		}
		sending.Wait()
		fmt.Printf("%s%d registrations in %.1f s\n", label, *n, time.Since(start).Seconds())
	}
}

func signed(timestamp int64) []byte {
	file := filepath.Join(*cache, fmt.Sprint(*n, "-", timestamp))
	if all, err := os.ReadFile(file); err == nil {
		return all
	}
	all := make([]byte, *n*eth.RegistrationSize)
	each(*n, runtime.GOMAXPROCS(0), func(i int) {
		copy(all[i*eth.RegistrationSize:], ethtest.Registration(network, i, time.Unix(timestamp, 0)).SSZ())
	})
	if *cache != "" {
		must(0, os.WriteFile(file, all, 0o600))
	}
	return all
}
