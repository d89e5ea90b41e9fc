# A stop file that a moved rank had removed stopped the next job

**Symptom.** `touch STOP` on the spare stopped a job, which removed the file. A job that began there found it again, and a second `touch` did not reach the next job that moved there.

**Cause.** [An earlier fix](clean-up-beside-spares-files.md) kept every original, since it may be another program's result.

**Fix.** An empty original that nobody has open goes with its copy. It holds nobody's data.
Nothing tells a stop file with contents from another program's small result, so that one stays. To hide it under another name would take the result from its program just the same.

**Cost.** A moved rank's `rm *` removes an empty marker that another of the user's programs has made in that directory of the spare since the move.

**Test.** `late/taken-stop-file-stops-next-job`, `late/second-jobs-stop-file-is-lost`.

**Found by.** An independent tester (a model).
