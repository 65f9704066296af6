//go:build linux

package main

import (
	"flag"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// link joins two new TUN devices by a line with delay and loss, for kernels without netem.
func link(args []string) error {
	flags := flag.NewFlagSet("link", flag.ExitOnError)
	roundTrip := flags.Duration("rtt", 180*time.Millisecond, "round trip")
	loss := flags.Float64("loss", 0.005, "share of packets lost each way")
	_ = flags.Parse(args)
	a, err := openTUN(flags.Arg(0))
	if err != nil {
		return err
	}
	b, err := openTUN(flags.Arg(1))
	if err != nil {
		return err
	}
	go carry(a, b, *roundTrip/2, *loss)
	carry(b, a, *roundTrip/2, *loss)
	return nil
}

func openTUN(name string) (*os.File, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	return os.NewFile(uintptr(fd), name), unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
}

func carry(from, to *os.File, delay time.Duration, loss float64) {
	type packet struct {
		data []byte
		due  time.Time
	}
	line := make(chan packet, 1<<16)
	defer close(line)
	go func() {
		for p := range line {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data)
		}
	}()
	for {
		data := make([]byte, 1500)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		if rand.Float64() >= loss {
			line <- packet{data[:n], time.Now().Add(delay)}
		}
	}
}
