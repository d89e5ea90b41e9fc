# A move shuffled epoll's ready events

**Symptom.** Eight pipes were reported in another order than they had become ready in.

**Cause.** The watches were added in the order of `/proc`.

**Fix.** The source reads the queue, and the destination adds the watches in its order. That is exact if all watches are level-triggered. With other kinds the queue is read only when an edge needs it, and those events go behind the rest.

**Cost.** One `epoll_wait` for each epoll descriptor in the freeze.

**Test.** `state/order-of-ready-events`.

**Found by.** An independent tester (a model).
