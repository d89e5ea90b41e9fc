# A stop that was given up left writes short

**Symptom.** A blocking write of 1 MiB returned 65,536 after a drain had failed, because another thread did not stop, or because the writer was in a handler that had interrupted `clock_gettime`.

**Cause.** Calls were mended only after all threads had stopped. Three paths let a thread run without that: the failure, the wait for a thread to leave the vDSO, and the end of the tracer, which released a thread that had not yet stopped.

**Fix.** All three go through `suspend_call`. For the third, the tracer's thread stays until that thread has stopped.

**Cost.** One thread of the agent for as long as the rank's thread waits in the kernel.

**Test.** `state/failed-stop-cuts-write`, `state/handlers-write-cut-short` and `ShortWrite.OfAThreadThatStopsTooLateIsContinued`.

**Found by.** An independent tester (a model). The third path was found while fixing the others.
