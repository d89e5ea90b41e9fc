# As handler-throws, but the program has LLVM's unwinder. A control run has GCC's.
control || UNWINDER=libunwind.so.1
. "$CASES/handler-throws.sh"
