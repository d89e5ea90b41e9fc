# A drain that had timed out kept the job frozen

**Symptom.** The server of an input file stopped during a drain. The command exited with 1 at its `--timeout`, but the rank stayed
frozen until the server came back.

**Cause.** The thaw was queued behind the blocked call, and the tracer, which alone can let the rank go, made such calls itself.

**Fix.** The move's thread looks at files, and the tracer only controls the processes. If the move's work has not ended 1 s after
an abort, another thread thaws the rank through `Freezer::abandon`. The old work keeps its state, and cannot stop the rank again.

**Cost.** A few more switches between threads in each freeze; not measured.

**Test.** `network/abort-waits-for-file-server`, `control/source-mount-hangs-in-freeze`.

**Found by.** The reviews of 0432b01.
