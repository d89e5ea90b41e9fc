# A second `ferry attach </dev/null` did not end rank 0's input

**Symptom.** After `ferry attach </dev/null | head -1`, the next launcher sometimes said that the last may have lost input. A rank 0 that read its input then waited.

**Cause.** `/dev/null` counted as a stream, and the first launcher had left while it had permission to read.

**Fix.** Nothing can be lost from `/dev/null`, so a launcher that has it too goes on.

**Cost.** None.

**Test.** `Input.TheNullDeviceHasNoHole`.

**Found by.** The audit.
