# A steady stream of queued signals kept a rank frozen for over a minute

**Symptom.** In a whole run on a full machine, `waves/signals-change-order-at-gate` stood in one freeze for 68 s, until the case gave up. Its sender queues 300 real-time signals a second to each rank.

**Cause.** The freeze reads the pending signals before and after the timers, and began again if their numbers differed, up to 100 times. A read takes time in the square of the queue's length, and a rank behind a gate takes signals slowly.
Once a read was longer than the sender's pause, every attempt failed and the next was slower. The run's logs have no stack. With 13 times the signals, both of two runs stood in that loop.
The first guesses, by reading, were two other loops: the wait for the main thread to take its signals, and the repeated stops of a rank that is inside the library's lock.

**Fix.** The two reads compare only the signals that no process has sent. The others are passed on after the commit, like all that come during a freeze.

**Cost.** None. A long queue is still slow to read: with 13 times the signals, the case still does not end its drain within 90 s.

**Test.** `Transfer.ProcessIsFrozenWhileAnotherKeepsQueueingSignals`.

**Found by.** A whole run of the tests.
