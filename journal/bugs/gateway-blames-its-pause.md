# A gateway took its own pause for a relay's silence

`TestEachBidCanGoToSeveralRelays` failed once in CI: a bid that a healthy relay saved got 503, "may have saved the bid".

The gateway gives up on a relay whose ping is 100 ms late. It measured that by the clock alone. So if the gateway itself was held up for 100 ms with a ping out,
it woke, found the ping late, and left the relay before it had read the answer. Stopping the test's process at random for 50 to 300 ms failed 3 runs of 42, one with the same words. With no stops, 0 of 42 failed.

Silence is now counted in looks 10 ms apart, and a longer gap between two counts as 20 ms (`silence.go`). A dead relay is left as soon as before.

That does not steady the test, since a busy machine can hold up the relay alone, and the gateway is then right to leave it. So the tests of its choice among relays run on a fake clock and a network in memory (`internal/base/bubble`).

I rejected waiting for a silent relay that has the payload. When that relay is dead, the builder would get its 503 after 6 s in place of 100 ms, too late to send the bid again.
