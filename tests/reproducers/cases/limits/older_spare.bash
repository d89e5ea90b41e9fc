# Drains ./program onto a spare that claims to lack AVX2. A real one would end the job with SIGILL.
# The drain must be refused, unless the case has set IS_LIMIT.
grep -qw avx2 /proc/cpuinfo || skip "needs AVX2"
set_up_node() { (($1 != 2)) || export GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2; }
start_own_nodes
start -n 2 --common-cpu ./program
drain 1 --to 127.0.0.12
finish
[[ -z ${IS_LIMIT:-} ]] || must_move 0 0
check_job 0 0
control || grep -q 'AVX2.*--accept cpu' "$DRAINS" || fail "no refusal names AVX2: $(head -1 "$DRAINS")"
ok
