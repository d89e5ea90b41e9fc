# NO DRAIN: under MPICH a wrapper sends a Fortran program's output to a file. It prints a result, and then another rank crashes.
# Rule: the file has that line, as under Hydra, which sets GFORTRAN_UNBUFFERED_PRECONNECTED.
. "$CASES/other_mpis.bash"
need gfortran
NAME=serial-tool-joins-the-job build_with mpich
cat >model.f90 <<'END'
print '(a)', 'the energy is 42'
open (10, file='ready')
call sleep(30)
end
END
gfortran -o model model.f90 || fail "the case's program does not build"
PATH=$MPI/bin:$PATH
control || PATH=$(dirname "$FERRY")/../lib/ferry/launchers:$PATH
mpiexec -n 1 sh -c 'exec ./model >log' : -n 1 sh -c 'until [ -e ready ]; do sleep 0.1; done; kill -SEGV $$' >"$OUT" 2>"$ERR"
[[ -e ready ]] || fail "set-up: the job did not get ready: $(complaint)"
[[ -s log ]] || fail "what the program had printed is lost"
ok
