# A move shuffled epoll's ready events

**Symptom.** Eight pipes were reported in another order than they had become ready in.

**Cause.** The watches were added in the order of `/proc`.

**Fix.** The source reads the queue, and the destination adds the watches in its order.
At first that held only if all watches were level-triggered. Reading the queue takes the other kinds' events, and `EPOLL_CTL_MOD` puts those behind the level-triggered ones, which the kernel has queued again.
So both ends now remove and add each watch that had an event, in the order read. The process reads its queue itself: to the agent a signalfd is never ready, and its look dropped that event.
Where the queue cannot be read and put back, two ready files refuse the move.

One place is not kept. The kernel leaves a watch in the queue after its file has stopped being ready, until the next `epoll_wait` drops it. No call shows such an entry, and the only one that reads the queue removes it.
A second reader (a model) has checked this: the new order is also that of a program which had polled once more.

**Cost.** One batch of calls in the process for each epoll descriptor with several watches, at both ends, and a second if events must be put back.

**Test.** `state/order-of-ready-events` and `state/order-of-mixed-events`.

**Found by.** An independent tester (a model).
