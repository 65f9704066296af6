# One block that was bid at many values made look-ups huge

**Found by** a tester of the clients and a tester of the core (models), on running relays of 5c96102, from a lead.

**How it showed.** A block with 200 to 500 deposit requests was bid at 150 to 200 values. Read-backs got 503, a payload took 1.2 s, and the next auction refused a bid.

**Cause.** A look-up's reply has the header of every bid for the block, and each header held all its execution requests. That made 6 to 20 MB, sent again every 200 ms.

**Fix.** That of S5, which leaves large execution requests out of the protocol's messages. Both testers' cases then passed.

**Tests.** Those of S5.

**Failed attempts.** None. Replying with only the best few bids was passed over, since the delivered row needs whichever was served.

**Cost.** As for S5. A reply still grows with the number of bids for one block.
