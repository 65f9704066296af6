# One dead connection to an https simulator or beacon node stayed in use

**Found by** a tester of the clients (a model), on running relays of 5c96102.

**How it showed.** After open connections went silent with no reset, every bid or new registration got 503 for all 72 s that were watched, though new connections worked.

**Cause.** In HTTP/2 a request that times out resets only its stream, so every later one used the same connection.

**Fix.** Simulators, beacon nodes and a gateway's look-ups share one client, which speaks only HTTP/1. There a timeout closes the connection.

**Tests.** `TestAConnectionOnWhichARequestWasGivenUpIsNotUsedAgain`, which fails with HTTP/2 allowed.

**Failed attempts.** Pings were passed over, since some proxies close a connection that is pinged every second.

**Cost.** A connection for each request under way. Each idle connection that has died costs one timeout.
