# A file that travelled lost its `chattr` protection and its SELinux label

**Symptom.** After a move a rank could empty a file that it had made append-only. A label that it had set was gone.

**Cause.** Neither was read.

**Fix.** The label is set on the copy, and refuses the move under `file-attributes` if a destination that uses labels denies that. The flags `a` and `i` refuse it likewise: such a file cannot be renamed at either end. The other flags [came later](silent-changes-to-files.md).

**Cost.** Two more system calls for each file's metadata; not measured. It was not run on a node that enforces SELinux.

**Test.** `limits/append-only-file` and `limits/labelled-file`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
