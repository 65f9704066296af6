# G6: behind nginx, clients of the other address family were cut off (fixed)

**Found by a model tester,** from nginx's source. Another saw that a version 1 header in two TCP segments was dropped.

**Cause.** The library refuses both. Its switch for mixed families covers only an IPv4 address in a `TCP6` line.

**Fix.** The relay reads a version 1 line itself, and uses only its source. The deadline and the bound on unnamed connections already cover slow senders.

**Tests.** `TestOnlyATrustedProxyNamesTheClient`, `TestAProxysHeaderMayComeInSegments`, `FuzzAProxysHeaderNamesWhomTheLibraryDoes` and the case `proxy-mixed-families`.
