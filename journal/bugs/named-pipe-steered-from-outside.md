# A writer to a moved rank's named pipe hung

**Symptom.** A rank took orders from a named pipe, which its own `sleep` kept open. After a drain, the job's script blocked in `open`.

**Cause.** A pipe with [both ends in the rank](own-named-pipe-bars-drain.md) was taken to be the rank's alone.

**Fix.** At first only a pipe that was removed, or was in `$FERRY_SCRATCH`, moved. Now [a helper that has never written](own-named-pipe-bars-drain.md) does not count as a writer, so this pipe is refused and others move.

**Cost.** A pipe whose writer has yet to write refuses the drain until it has.

**Test.** `process/named-pipe-steered-from-outside`.

**Found by.** An independent tester (a model).
