# gateways 5: `last_timestamp_ms` is the first time (fixed)

**Found by** a tester (a model). On running relays a header that was given twice kept its first time, so the audit called a waiting better bid too late. Another tester showed the same (envelopes 7).

**Cause.** Only a change of bid was passed on to the record.

**Fix.** A repeat is passed on too, unless the last was under 10 ms ago. The audit says `unknown` where v0.7.0's time would decide.

**Cost.** Up to 100 more events a second for the node, while one header is asked for without pause.

**Test.** `TestTheRecordHearsOfAHeaderThatIsGivenAgain`.
