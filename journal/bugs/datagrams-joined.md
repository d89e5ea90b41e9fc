# A freeze joined datagrams

**Symptom.** `recv` with `MSG_WAITALL` on a datagram socket gave several messages as one, with status 0.

**Cause.** A result below the buffer's size counted as cut short, whatever the descriptor was.

**Fix.** A transfer goes on only if the descriptor's kind shows that it still owes bytes. [The design](../stopped-calls.md) has the rule.

**Cost.** Two looks into `/proc` for each thread that stops at the end of a transfer.

**Test.** `state/datagrams-joined`, and the table in `tests/programs/state/stopped_calls.c`.

**Found by.** An independent tester (a model).
