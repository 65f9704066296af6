package transport

import "sync"

// Payloads come in chunks of a few sizes, and a new buffer for each would be half of a holder's garbage.
const bufferStep = 32 << 10

var spareBuffers [8]sync.Pool

// bufferFor returns room for a message. It may hold an earlier one's bytes.
func bufferFor(ch Channel, size int) []byte {
	steps := ceilDiv(size, bufferStep)
	if ch != Payloads || size < bufferStep/4 || steps >= len(spareBuffers) {
		return make([]byte, size)
	}
	if spare, ok := spareBuffers[steps].Get().(*[]byte); ok {
		return (*spare)[:size]
	}
	return make([]byte, size, steps*bufferStep)
}

// Recycle takes back a message of the Payloads channel, of which its handler has kept no part.
func Recycle(msg []byte) {
	if steps := cap(msg) / bufferStep; cap(msg)%bufferStep == 0 && steps > 0 && steps < len(spareBuffers) {
		spareBuffers[steps].Put(&msg)
	}
}
