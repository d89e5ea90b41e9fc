# ferry is upgraded under `ferry run apptainer exec`. As in tests/system/test_upgrades.py, the new release has another name, and a keeper of no use to the old.
# Rule (upgrades.md): the job keeps its release, so a drain succeeds. In a control run the job has no container.
. "$CASES/apptainer.bash"
make_site 2
if control; then WORK=$DISK start_job -n 1 --spares 1; rank 0 true; else start_in_container "$DISK"; fi
LC_ALL=C sed -i s/-with-wire-version-/-WITH-wire-version-/g "$FERRY" "$SCRATCH/opt/lib/ferry/libferry.so"
echo '#!/bin/false' >draft; chmod 755 draft; mv draft "$SCRATCH/opt/lib/ferry/ferry-keeper"
ferry drain $N0 >>"$DRAINS" 2>&1 || fail "the drain failed: $(drain_complaint)"
rank 0 true
must_end_well
ok
