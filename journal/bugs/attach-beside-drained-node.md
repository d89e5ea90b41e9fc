# A drain overlooked another job's `ferry attach`

**Symptom.** The drain said that the node may lose power. The shutdown's SIGTERM reached `ferry attach` of another job, which stopped that job.

**Cause.** Only `ferry run` marked its host as needed. `ferry attach` took care only on its own job's nodes.

**Fix.** On any other host it leaves the same mark. On its own job's node it also asked about the wrong machine once that had been replaced (`operator/attach-on-replaced-machine`).

**Cost.** Such a host must stay on until that command has been replaced.

**Test.** `returns/attach-beside-drained-node`.

**Found by.** An independent tester (a model).
