# A loop of MPI_Gather ran many times slower

**Symptom.** With no move, 60,000 gathers of 16,000 bytes on 4 ranks took 12 s under MPICH and over 25 s under Open MPI 4 and 5. Before
[the bound on unexpected messages](streams-to-one-rank.md) held, they took 3 s.

**Cause.** A sender's lead fell only by messages that were taken while the backlog was crowded. When another sender crowded it again, the first
was held back although none of its messages was left. The root needed its next one, and waited for a relief each time.

**Fix.** Every message that is taken lowers the lead, so a sender that is held back always has messages waiting. The loop takes 2 to 3 s.

**Cost.** None measured.

**Test.** `BacklogTest.ASenderWhoseMessagesAreAllTakenIsNotHeldBack`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
