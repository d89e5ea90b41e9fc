# A listed address that connected and carried nothing hung the job

**Symptom.** Two nodes that both stayed in the tree could complete a TCP handshake, and lost all packets over some small size. The
job stood still for ever, with a warning about the MTU or with none.

**Cause.** Each connect counted as contact, so no partition was seen. Nothing ended the series of silent links or lost hellos.

**Fix.** While a rank waits for a link that works, its agent tries the path to the other agent, in small packets. The job stops
when at least three trials in a row have failed, over a node timeout in which the root was in touch with that node and no move was
under way. The trial needs nothing of the ranks, so a rank that is stopped, frozen or slow cannot cause that. A link that stays
open is [doubted by its rank](proxy-swallows-link.md).

**Cost.** While a rank waits for a peer that does not answer, one TLS handshake and 32 KiB every 5 s for each pair of nodes.

**Test.** `tests/system/test_dead_paths.py`; `DeadPath.*` in `protocol_test`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
