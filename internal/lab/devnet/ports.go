package devnet

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
)

// Relays keep their ports across restarts, so the ports must stay free while a
// relay is down. They come in blocks from below the range that the kernel hands
// out, and listening on a block's first port keeps other devnets off the rest.
const (
	firstPort  = 10_000
	blockSize  = 3
	portBlocks = 7_000
)

// portBlock is one relay's addresses. Its public number serves for both HTTP and UDP.
type portBlock struct {
	lock          net.Listener
	public, admin string
}

func reservePorts() (*portBlock, error) {
	start := rand.IntN(portBlocks)
	for i := range portBlocks {
		port := firstPort + (start+i)%portBlocks*blockSize
		lock, err := net.Listen("tcp", loopback(port))
		if err != nil {
			continue
		}
		block := &portBlock{lock: lock, public: loopback(port + 1), admin: loopback(port + 2)}
		if tcpFree(block.public) && udpFree(block.public) && tcpFree(block.admin) {
			return block, nil
		}
		_ = lock.Close()
	}
	return nil, errors.New("no free ports on 127.0.0.1: run fewer relays, or raise the limit on open files")
}

func tcpFree(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}

func udpFree(address string) bool {
	socket, err := net.ListenPacket("udp", address)
	return err == nil && socket.Close() == nil
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
