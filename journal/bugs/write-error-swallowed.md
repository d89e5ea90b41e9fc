# After a drain, `close` and `fsync` reported success for data that was lost

**Symptom.** An export was full for a moment. A drain was aborted, the next one succeeded, and the rank never heard that its write
had failed.

**Cause.** ferry's own `fsync` marked the error as seen, which hides it from NFS's `close` and from every new descriptor. A moved
rank has only new descriptors.

**Fix.** The source first flushes by closing a duplicate, which reports the error and leaves it pending. It also asks whether a
write to a local file has failed. It remembers each failure, and refuses the move for as long as the rank has that file open. On a
file system that reports an error only once, to whoever asks first, the refusal is all that tells of it.

**Cost.** Such a rank needs `--accept write-errors` until it has closed the file.

**Test.** `tests/lab/test_nfs_data_safety.py -k hears`, and `tests/system/test_power_loss.py -k failed_write`.

**Found by.** The reviews of 0432b01.
