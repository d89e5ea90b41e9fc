# `ldd` on the MPI's library could end a job

**Symptom.** A job ended with 125: "ld-linux-x86-64.so.2 has loaded MPI without ferry's library". `ferry check libmpi.so.40` met that once in a whole run of the tests, and any wrapper that runs `ldd` on that library could.

**Cause.** The agent looks for processes that have an MPI mapped and not ferry's library, and took it for granted that a preloaded library is mapped first. But the loader maps its program before that, and under `ldd` the program was the MPI's library.

**A wrong guess.** The check runs `ldd` with an empty `LD_PRELOAD`, so the first fix passed over processes that only list libraries. Its test showed that ferry's library was loaded there after all, since ferry keeps the preload across `exec`. That fix was deleted.

**Fix.** A process counts only once it has mapped the C library too, which follows all preloads.

**Test.** `test_a_wrapper_may_list_what_the_mpis_library_needs` holds the loader in that state.

**Found by.** A whole run of the tests.
