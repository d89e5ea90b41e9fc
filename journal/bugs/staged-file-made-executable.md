# `chmod +x` on a staged file barred every drain

**Symptom.** After `chmod`, `touch -c` or `truncate` of a file that all nodes had alike: "the destination has a different file", with nothing to accept.

**Cause.** Those wrappers noted the file as written, and did not note its original.

**Fix.** They note the original first, as an open for writing does.

**Cost.** The first such call on a local file that the rank has not written reads that file.

**Test.** `process/staged-file-made-executable`.

**Found by.** A tester of files and directories, with a fuzzer.
