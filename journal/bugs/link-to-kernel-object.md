# A move was aborted for a descriptor that ferry itself had opened

**Symptom.** `test_rdma_links.py -k openmpi4` in the lab failed now and then, for an attempt that was aborted and then repeated: "it has pid:[4026532352] open".
The program only reads the link `/proc/self/ns/pid`. One that reads `/proc/self/fd/N` was refused for "a foreign socket".

**Cause.** To note where a symbolic link leads, the preloaded library opens it with `O_PATH` for a moment. A freeze in that moment found a descriptor of a
namespace, a socket or an event counter, which cannot move.

**Fix.** The library first looks, and opens only a link that leads to a regular file or a directory with a path.

**Cost.** Two or three more system calls when a call names a symbolic link; fewer if that leads to no file.

**Test.** `process/link-to-kernel-object`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
