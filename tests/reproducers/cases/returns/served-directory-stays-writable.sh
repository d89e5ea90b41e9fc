# The first node serves /scratch to the spare. A drain names it with --same-everywhere, as a refusal may advise, and the rank later returns.
# Rule (local-files.md): MUST MOVE. All nodes see each change there, so it is read-only on neither.
AS_USER=1
. "$CASES/machines.bash"
. "$CASES/served.bash"
make_machines 2
serve $N0 $N1
on $N0 'mkdir /scratch/run'
WORK=/scratch/run start_job -n 1 --spares 1 "${SHARED[@]}" "${ACCEPT_FUSE[@]}"
rank 0 'echo 1 >log'
must_drain $N0 --same-everywhere /scratch
rank 0 'echo 2 >>log'
ferry undrain $N0 >/dev/null
must_drain $N1 --same-everywhere /scratch
rank 0 'echo 3 >>log; xargs <log'
end_job
must_move "1 2 3"
