package main

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// costs are CPU times for one header.
type costs struct {
	// hop is sending it and receiving it. The model charges half to each end.
	hop time.Duration
	// decode includes hashing it, to tell whether it has been seen.
	decode time.Duration
	verify time.Duration
}

func measureCosts(relays int) (c costs, err error) {
	network := ethtest.Network(eth.Fulu, time.Now(), 12*time.Second)
	trace := eth.SignedTrace{Slot: 1, Value: auction.Wei(1)}.Signed(network, ethtest.Builder(0))
	wire := trace.Append(nil)

	var errs [3]error
	c.hop, errs[0] = measureHop(relays, wire)
	c.decode, errs[1] = cpuPerCall(200_000, func() error {
		parsed, err := eth.ParseSignedTrace(wire)
		parsed.ID()
		return err
	})
	c.verify, errs[2] = cpuPerCall(1_000, func() error { return trace.Verify(network) })
	return c, errors.Join(errs[:]...)
}

// cpuPerCall counts CPU time, which other work on the machine disturbs less than wall time.
func cpuPerCall(calls int, call func() error) (time.Duration, error) {
	var before, after syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	for i := 0; i < calls && err == nil; i++ {
		err = call()
	}
	err = errors.Join(err, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	used := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	return time.Duration(used) / time.Duration(calls), err
}

// measureHop has one relay send a header to all the others every millisecond, on
// loopback, which is about the rate of the flood.
func measureHop(relays int, wire []byte) (time.Duration, error) {
	const rounds = 2_000
	ends, err := listen(relays)
	if err != nil {
		return 0, err
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var received atomic.Int64
	for _, end := range ends {
		end.Handle(transport.Protocol, func(roster.RelayID, []byte) { received.Add(1) })
		running.Go(func() { _ = end.Run(ctx) }) // a failure shows as messages that never arrive
	}
	tick := time.Tick(time.Millisecond)
	perRound, err := cpuPerCall(rounds, func() error {
		<-tick
		for id := 2; id <= relays; id++ {
			ends[0].Send(roster.RelayID(id), transport.Protocol, wire)
		}
		return nil
	})
	if received.Load() < int64(rounds*relays/2) {
		return 0, errors.New("most messages were lost on loopback: run this on a quieter machine")
	}
	return perRound * rounds / time.Duration(received.Load()), err
}

// listen opens transports with ids from 1, which know one another.
func listen(relays int) (ends []*transport.Transport, err error) {
	var peers []transport.Peer
	for i := range relays {
		id, key := roster.RelayID(i+1), transport.GenerateKey()
		end, err := transport.Listen(transport.Config{Self: id, PrivateKey: key, Listen: "127.0.0.1:0"})
		if err != nil {
			return nil, err
		}
		ends = append(ends, end)
		peers = append(peers, transport.Peer{ID: id, Address: end.Addr().String(), Key: transport.PublicKey(key)})
	}
	for _, end := range ends {
		end.SetPeers(peers)
	}
	return ends, nil
}
