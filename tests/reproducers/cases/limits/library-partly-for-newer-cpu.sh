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
grep -qw avx2 /proc/cpuinfo || skip "needs AVX2"
set_up_node() { (($1 != 2)) || export GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2; }
start_own_nodes
start -n 2 --common-cpu ./program
drain 1 --to 127.0.0.12
finish
must_move 0 0
