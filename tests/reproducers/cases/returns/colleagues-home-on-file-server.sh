# The first node serves /scratch, a plain directory like /home, to the spare. The user works in its own directory there. A colleague's has the mode 711.
# Rule (local-files.md): MUST MOVE. Both nodes see the same files. In a control run the colleague's directory has the mode 700.
AS_USER=1
. "$CASES/machines.bash"
. "$CASES/served.bash"
make_machines 2
serve $N0 $N1
inside $N0 sh -ec "chmod 755 /scratch; install -d -o $OWNER /scratch/me; install -d -o 1001 -m $(control && echo 700 || echo 711) /scratch/colleague"
WORK=/scratch/me start_job -n 1 --spares 1 "${SHARED[@]}" "${ACCEPT_FUSE[@]}"
rank 0 'echo "day 9" >log'
ferry drain $N0 >>"$DRAINS" 2>&1 || fail "the drain exited with $?: $(drain_complaint)"
rank 0 'cat log'
end_job
must_not_harm "day 9"
