# M28: a stream sent a pledge long after its builder had lowered it (fixed)

**Found by** a developer (a model), on running relays, while tracing a tester's lead about falls to the floor. It was never released.

**How it showed.** Simulations took 500 ms, and a builder bid 90, 80, 70 and 60 on collateral, 100 ms apart. A stream sent the 90 as it passed, 580 ms after its lowering, and then the 80 and the 70. P7 held, since no replacement had been answered.

**Cause.** A pledge that a later one covered within 150 ms was never cut. Once it passed, it was the top of the lanes that streams read.

**Fix.** Such a pledge is cut too, if its builder has stayed over 2% below it.

**Test.** `TestAPledgeThatWasLoweredIsNotStreamedOnceItPasses`.

**The falls themselves stay.** A stream shows the runner-up until the lower bid has passed: the higher one is cancelled, and the lower [may yet fail](m1-stream-keeps-failed-pledge.md). Its last message has the pledge.
Headers followed each pledge within 190 ms. In 2 of 6 slots they fell to the floor for 20 to 250 ms, before and after the fix, just over 1 s after the last pledge, which had had no verdict yet. Voters withdraw such a pledge, and it stands again once it passes.
