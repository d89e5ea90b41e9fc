# NO DRAIN: Hydra gets SIGQUIT; and SIGXCPU, which it was started with ignored, and then SIGUSR1.
# Rule: the first reaches the ranks, and the second does not.
. "$CASES/rules.bash"
use mpich
# signalled 'OPTION OF env' SIGNAL...
signalled() {
  rm -f ready
  env "$1" mpiexec -n 1 perl -e '$SIG{$_} = sub { print "$_[0]\n"; $end ||= $_[0] ne "XCPU" } for qw(QUIT XCPU USR1);
    open my $f, ">ready"; sleep 1 until $end; sleep 1' >"$OUT" 2>"$ERR" &
  JOB=$!
  await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
  for name in "${@:2}"; do kill -"$name" $JOB; done
  wait $JOB
  JOB_STATUS=$?
}
signalled --ignore-signal=XCPU XCPU USR1; expect 0 USR1
signalled --default-signal QUIT; expect 0 QUIT
ok
