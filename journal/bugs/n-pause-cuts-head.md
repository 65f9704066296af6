# A relay's own pause cut a request's head short

**Found by** a tester of delivery (a model), on running relays.

**How it showed.** A builder wrote its request's head in two parts 120 ms apart, and the relay was stopped between them for 6 s. It answered a plain `400 Bad Request`.

**Cause.** The 5 s for a head had passed on waking, so the rest was left unread in the socket. `net/http` parsed half a line.

**Fix.** When a head's deadline ends a read, the connection gets one more second from that moment (`conn.Read` in `internal/web`).

**Test.** `TestAPauseIsNotChargedToAHead`.

**Failed attempts.** None.

**Cost.** A stalled head keeps its connection for 6 s, where it was 5 s. The 15 s for a whole request still counts a pause.
