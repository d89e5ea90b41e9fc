# A signal handler could return into another kernel's vDSO

**Symptom.** Found by reading. A handler with `SA_NODEFER`, or one deeper than 32 KB, that had interrupted a reading of the clock would crash after a move to another kernel.

**Cause.** The freeze looks only at the top of each stack, and only for frames whose signal is blocked.

**Fix.** A destination whose vDSO differs searches the rebuilt threads' whole stacks. If any handler has `SA_NODEFER`, every frame that leads into the old vDSO counts. The move is then tried again.

**Cost.** A longer freeze between different kernels; not measured. With `SA_NODEFER`, the frame of a handler that has returned delays the move until it is overwritten.

**Test.** `Vdso.ADeepHandlerThatBlocksNothingIsFound` tests the search. No move between two kernels was run.

**Found by.** A developer, by reading.
