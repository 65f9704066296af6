# A bid stream stepped down each time its leader raised on collateral

**Found by** a tester (a model), on running relays. It came with the fix of [M1](m1-stream-keeps-failed-pledge.md), and was never released.

**How it showed.** A builder raised from 100 over a rival's 5, and streams sent 100, 5, 101, 5, 102. One that broke off could leave its proposer with 5.

**Cause.** Each look took the best bid that had passed, and a lane whose top was pledged had none.

**Fix.** Only a stream that has sent nothing takes another bid in place of a pledged winner.

**Test.** `TestAStreamIsNotSteppedDownWhileItsLeaderRaisesOnCollateral`, which fails without the fix.

**Cost.** While pledges lead without a break, a stream sends nothing new until its last message.
