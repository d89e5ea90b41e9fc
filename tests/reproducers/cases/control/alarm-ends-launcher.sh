# NO DRAIN: a script warns its program by sending SIGALRM to the launcher, and waits for it. SIGNAL=XCPU takes that one.
# Rule: the ranks get the signal, save their state and end, as under mpirun, which passes both on.
cat >model.py <<'END'
import signal
warnings = [signal.SIGALRM, signal.SIGXCPU]
signal.pthread_sigmask(signal.SIG_BLOCK, warnings)
open("ready", "w")
signal.sigwait(warnings)
print("saved")
END
launcher=("$FERRY" run --local 1)
! control || launcher=(mpirun.openmpi --allow-run-as-root)
"${launcher[@]}" --bind-to none -n 1 python3 model.py >"$OUT" 2>"$ERR" &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
kill -"${SIGNAL:-ALRM}" $JOB
wait $JOB
JOB_STATUS=$?
must_be_right saved
