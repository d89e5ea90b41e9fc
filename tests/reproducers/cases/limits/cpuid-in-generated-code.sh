# MUST MOVE: with --common-cpu, a rank runs CPUID in code that it has generated, and the spare lacks AVX2.
# Rule: the rank sees AVX2, and moves all the same. That is a limit: only running such code shows what it asks.
grep -qw avx2 /proc/cpuinfo || skip "needs AVX2"
build
set_up_node() { (($1 != 2)) || export GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2; }
start_own_nodes
start -n 2 --common-cpu ./program
drain 1 --to 127.0.0.12
finish
[[ -e has-seen-avx2 ]] || fail "the generated code has not seen AVX2"
must_move
