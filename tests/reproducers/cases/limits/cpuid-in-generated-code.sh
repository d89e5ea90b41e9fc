# MUST NOT HARM: with --common-cpu, a rank runs CPUID in code that it has generated, and the spare lacks AVX2.
# Rule: the job ends with 0. The rank does not see AVX2, or else the drain exits 1.
grep -qw avx2 /proc/cpuinfo || skip "needs AVX2"
build
set_up_node() { (($1 != 2)) || export GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2; }
start_own_nodes
start -n 2 --common-cpu ./program
drain 1 --to 127.0.0.12
finish
((JOB_STATUS == 0)) || fail "set-up: $(complaint)"
control || [[ ! -e has-seen-avx2 ]] || ((DRAIN_STATUS == 1)) || fail "a rank that has seen AVX2 was moved to a CPU without it"
ok
