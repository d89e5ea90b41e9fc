# MUST MOVE: with --common-cpu, a library runs CPUID and has code for any CPU, but also uses AVX2 without asking.
# Rule: it moves to a spare that claims to lack AVX2. That is a limit: only running the library shows which code its question guards.
cat >asks.c <<'END'
int has_sse2(void) { return __builtin_cpu_supports("sse2"); }
double half(double number) { return number / 2; }
END
source=$CASES/built-for-newer-cpu.c
mpicc.openmpi -O2 -D_GNU_SOURCE -DLIBRARY -shared -fPIC -o libsum.so "$source" asks.c &&
  mpicc.openmpi -O2 -D_GNU_SOURCE -DPROGRAM -o program "$source" "$PWD/libsum.so" ||
  fail "the case's program does not build"
IS_LIMIT=1
. "$CASES/older_spare.bash"
