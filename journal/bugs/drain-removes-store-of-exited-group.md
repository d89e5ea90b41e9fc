# A drain removed the only copy of an exited group's output

**Symptom.** A rank wrote its output, moved and exited. Its first node lost the file, the spare was drained, and the job ended with 0 and no output.

**Cause.** A store with no change since it left home was removed without a receipt.

**Fix.** A file that was written during the job counts as the only copy, as it does on the first node itself.

**Cost.** Such a drain needs `--accept exited-files`.

**Test.** `returns/output-of-exited-group`.

**Found by.** A developer (a model), who looked for other removals without a receipt.
