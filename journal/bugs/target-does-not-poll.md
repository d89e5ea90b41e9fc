# A target that did not poll hung its origins

This covers finalize-with-open-window, spin-on-window-after-move and contended-lock-needs-owner.

**Symptom.** One-sided programs that ended on one node hung after a move: the window's owner was in MPICH's `MPI_Finalize`, or waited with
plain loads. With no move, two ranks that contended for a lock stood still until its owner called MPI.

**Cause.** Orders were carried out only in the program's polls. Direct access needs nothing of the target, so a move changed the rule.

**Fix.** The service thread carries out orders that it finds waiting when the program has not polled since its last look, and for 2 ms.
It takes only the target's completions, which never call the MPI library, and none from the start of a flush until the rank resumes.

An order can also wait at its origin, behind messages for which a crowded target gives no credit. The link's probe, every 2 s, then says so,
and the target's service thread relieves its senders as a waiting program would.

No twin can repeat that work, so it goes round the replay log. While the log is written the thread waits for 2 s, and then ends the log:
the move goes on without its twin. A snapshot waits until the order in hand is done.

**Cost.** A program that calls MPI and then waits with plain loads gets each answer only at the thread's next looks, which are 10 to 40 ms apart.
A neighbour that is stopped within an accumulate now also holds up the owner's service thread. `replay::Control` has one more field,
and an acknowledgement uses its lane.

**Test.** The three cases under `mpi/`, `test_a_target_that_never_calls_mpi_is_served_through_moves_by_every_method` and
`test_an_order_gets_past_messages_that_a_computing_target_holds_back`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
