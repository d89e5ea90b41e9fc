# Two RDMA cards with one address hung the job

**Symptom.** About one job in seven stood still at its first message, with no warning, when each node's card had the same address
on a private network.

**Cause.** Each rank's writes came back to its own card, which could take them for duplicates and acknowledge them. No write
failed and none arrived, and a link ended only if the card or the socket said so.

**Fix.** Each end says once on the link's socket that it has written. An end that has heard this, and gets no write within
`link_silence`, ends the link and takes TCP to that port. A trial write in the handshake was rejected: it costs each link a round
trip, and cannot tell a stopped peer from a lost write without that same word.

**Cost.** One byte each way on the socket of an RDMA link, and two stores for each write.

**Test.** `tests/lab/test_rdma_same_address.py`; `RdmaLink.TakesTcpIfWritesAreAcknowledgedAndNeverArrive` in `link_test`.

**Found by.** The reviews of 0432b01.
