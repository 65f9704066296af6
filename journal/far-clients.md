# Large bodies and distant clients

On separate machines a v1 payload took 1.2 to 2.8 s to reach a proposer across an ocean, and P4 allows 1 s. Relays talk to
each other over UDP, but a proposer's client speaks HTTP over TCP, so only the relay's end of the socket can change.

## Method

`experiments/far-client` serves a body under given socket options, and times it on 40 connections that a small request has
opened. Client and server were in two network namespaces of one shared machine (Linux 7.3). Its kernel has no netem, so
`far-client link` carried their packets between two TUN devices, with 1,500-byte packets, 0.5% loss each way and no cap on
bandwidth. These are transfers alone: no relay was in the path. Times are in ms: the median, and the worst.

## Replies

| Round trip | 40 | 70 | 110 | 180 |
|---|---|---|---|---|
| Cubic, 3 MB (JSON) | 6,528 (9,495) | 8,140 (14,309) | 11,564 (19,209) | 18,456 (29,336) |
| Cubic, 1.5 MB | 3,393 (5,000) | 4,400 (6,640) | 5,976 (11,203) | 8,666 (13,738) |
| BBR, 3 MB | 548 (934) | 843 (989) | 1,353 (1,897) | 2,198 (2,688) |
| **BBR, 1.5 MB** | 421 (634) | 723 (868) | 1,096 (1,292) | 1,798 (2,315) |
| The same, with `initcwnd 100` on the route | 318 (698) | 549 (913) | 855 (1,136) | 1,380 (2,230) |
| The same, and a large first window at the client | 280 (373) | 460 (704) | 694 (848) | 1,173 (1,889) |

The cubic rows, the last row and the uploads below come from a first series, which ran all four links at once beside other
jobs. Its first BBR cells were starved of CPU (medians of 1,262 to 2,500 for 1.5 MB), so I repeated BBR's rows one link at a time.

- **BBR** is now set on the listener. This kernel has it as its default already, as the separate machines probably did, so it
  gains nothing there. It is for the many hosts that default to cubic.
- **gzip** turns the 3 MB row into the 1.5 MB one. I expected the fastest level to do, but it left 2.84 of 3.00 MB of hex.
  Huffman coding alone leaves 1.53 MB, for 7 ms at the relay and 25 ms at a Go client. Random SSZ did not shrink, and goes as it is.
- **The head start** now ends early enough to leave twelve round trips, by the kernel's shortest measure of one. A proposer
  can feign distance by delaying its acknowledgements, so 100 ms always remain. The old rule had a hole of that kind: its
  700 ms counted from the request, so a block sent 700 ms before its slot had no head start at all. They now count from the slot's start.
- **A larger first window** needs root and a route, and even with the client's help does not bring 180 ms within a second.

So **P4 cannot hold for a v1 proposer 110 ms or more away**, and at 70 ms it has no margin. Opening the window with padding
during the head start was not built: it could gain only the 100 ms that remain, and SSZ has no place for it.

## Uploads of 1.5 MB

| Round trip; the sender uses BBR | 40 | 70 | 110 | 180 |
|---|---|---|---|---|
| **First upload, the kernel's own receive buffer** | 438 (556) | 728 (1,069) | 1,127 (1,460) | 1,773 (2,652) |
| `SO_RCVBUF` of 4 MB | 442 (539) | 711 (861) | 1,095 (1,342) | 1,802 (2,162) |
| `SO_RCVBUF` of 208 KB, a stock kernel's cap | 578 (671) | 967 (1,434) | 1,593 (1,959) | 2,406 (2,771) |
| **Second upload, after 2 s idle** | 149 (355) | 257 (605) | 384 (716) | 611 (1,183) |
| The same with 4 MB | 146 (193) | 243 (305) | 382 (740) | 599 (767) |

The sender's window sets the median. A large buffer may trim the worst case, but asking for one turns off the kernel's own
sizing, and where the cap is stock that costs a third more. So the relay sets none.
