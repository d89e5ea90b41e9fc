# A rank with more senders than links could hold none of them back

**Symptom.** A rank with 8 links took the short messages of 23 senders in turn, and grew by 620 to 1,412 MiB.

**Cause.** It closed the links of senders that it held back, to make room. They dialed again, and each new link brings a window of credit.

**Fix.** While it has no room for links, a rank declines the call of a sender that is ahead. It dials that sender once it would give it credit.

**Cost.** Each such sender goes on dialing, about once a second.

**Test.** `mpi/more-senders-than-links`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
