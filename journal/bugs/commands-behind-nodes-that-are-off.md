# Commands failed behind 256 nodes that were off

**Symptom.** `status`, `stop`, `history` and `set` exited 1 after 15 s.

**Cause.** A search called the nodes in order, 128 at a time, and waited 10 s for each silent one.

**Fix.** `CallOrder` takes them in strides from the last. When 128 calls are out, those that have not connected make room every 100 ms, and are repeated at the end. A call that has connected is never dropped, since a starved agent is slow too. Later searches of a command begin with the node that has answered. `ferry stop` waits only for nodes that were in touch.

**Cost.** None in a job whose first node answers. A single live node among 1,000 is called within 1.7 s. Behind 260 nodes, `status`, `history`, `set` and `move` took 0.3 to 0.6 s. No real job has run behind 900.

**Test.** `CallOrder` and `scale/commands-stop-behind-nodes-that-are-off`.

**Found by.** An independent tester (a model).
