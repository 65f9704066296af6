# A bid stream stepped down each time its leader raised on collateral

**Found by** a tester (a model), on running relays. It came with the fix of [M1](m1-stream-keeps-failed-pledge.md), and was never released.

**How it showed.** A builder raised from 100 over a rival's 5, and streams sent 100, 5, 101, 5, 102. One that broke off could leave its proposer with 5.

**Cause.** Each look took the best bid that had passed, and a lane whose top was pledged had none.

**Fix.** A stream sends no lower bid than its last while that builder's own pledge is at least as high.

**Failed attempt.** The first fix sent nothing while any pledge led. A second tester (a model) showed streams that stayed on 5 while 21 better bids were acknowledged, or on a bid that had been lowered.

**Test.** `TestAStreamIsNotSteppedDownWhileItsLeaderRaisesOnCollateral`, which fails without the fix.

**Cost.** As under M1, a builder that replaces its pledges faster than they are simulated shows only in a stream's last message.
