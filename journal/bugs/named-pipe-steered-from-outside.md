# A writer to a moved rank's named pipe hung

**Symptom.** A rank took orders from a named pipe, which its own `sleep` kept open. After a drain, the job's script blocked in `open`.

**Cause.** A pipe with [both ends in the rank](own-named-pipe-bars-drain.md) was taken to be the rank's alone.

**Fix.** Only a pipe that is removed, or is in `$FERRY_SCRATCH`, moves. Nothing shows who will open another name later. Asking whether the writer has ever written would be a further guess, and was not built.

**Cost.** Any other open named pipe refuses the drain, as in 0.2.0.

**Test.** `process/named-pipe-steered-from-outside`.

**Found by.** An independent tester (a model).
