# A rank that had made a persistent receive got a freed communicator's message

**Symptom.** Under Intel MPI, [a message that nobody had received](message-in-later-communicator.md) still turned up in the next
communicator, if the rank had ever made a persistent receive or an attribute with a destructor.

**Cause.** Messages were dropped in `MPI_Comm_free`. Those two can legally receive after that call has begun, so such a rank dropped nothing.

**Fix.** The destructor of an attribute of ferry's drops them. It runs when the communicator really ends, and last, since ferry sets
its attribute before any of the program's. `MPI_Comm_free` learns from a probe how the library marks the communicator's messages, so the
destructor need not call the library.

**Cost.** One probe and one attribute for each communicator that is freed. libferry.so also exports `MPII_Comm_set_attr`, which Fortran calls.

**Test.** `limits/stale-message-and-persistent-receive`, `limits/receive-after-free` and `test_a_destructor_gets_its_last_message_and_the_next_communicator_none`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
