# Bytes beyond a mapped file's end arrived as zeros

**Symptom.** A rank lost what it had stored in the last page of a memfd, beyond the file's size.

**Cause.** Files are copied up to their size.

**Fix.** Those bytes are read and written through the writable shared mapping, unless they are all zero or the file is on a server.

**Cost.** One read for each such mapping in the freeze.

**Test.** `state/end-of-last-page-zeroed` and `test_state_survives[unlisted_state]`.

**Found by.** An independent tester (a model).
