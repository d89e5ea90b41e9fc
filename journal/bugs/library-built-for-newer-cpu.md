# Open: with `--common-cpu`, a library built by `-march=native` moves to a CPU that lacks its instructions

**Symptom.** As in [built-for-newer-cpu](built-for-newer-cpu.md): the job may end with `SIGILL` after the move. It gives no wrong result.

**Cause.** Only the program itself is decoded.

**Fix.** None. The C library, libgfortran and OpenBLAS hold code for many CPUs, so decoding libraries too would refuse every such move, and a library may have another one choose for it. Without `--common-cpu` the move is refused.

**Cost.** None.

**Test.** `limits/library-built-for-newer-cpu` is expected to fail.
