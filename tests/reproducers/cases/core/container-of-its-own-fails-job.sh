# NO DRAIN: the line is `apptainer exec --writable-tmpfs IMAGE PROGRAM`, so that each rank starts a container of its own.
# Rule: the job runs as under mpirun, although its ranks cannot move.
# Cause: the container does not show ferry's library, and with_agents_in_container() in cli/launch/container.cpp adds no mount for it.
. "$HERE/cases/sites/any-apptainer.bash"
mkdir -p image/{usr,etc,tmp,proc,sys,dev,var/{tmp,local},.singularity.d/env} "$SCRATCH"/opt/{bin,lib}
ln -s usr/{bin,lib,lib64} image
cp "$FERRY" "$SCRATCH/opt/bin/" && cp -R "${FERRY%/bin/ferry}/lib/ferry" "$SCRATCH/opt/lib/"
need_mpi4py
chown -R nobody: "$SCRATCH"
launcher=("$SCRATCH/opt/bin/ferry" run --local 2)
control && launcher=(mpirun.openmpi --oversubscribe --mca btl self,tcp --mca btl_tcp_if_include lo)
setpriv --reuid nobody --regid nogroup --clear-groups env HOME="$PWD" "${launcher[@]}" --bind-to none -n 2 \
  apptainer --silent exec --writable-tmpfs --no-mount tmp --bind "/usr,/etc,$TMPDIR" image \
  /usr/bin/python3 -c 'from mpi4py import MPI; print(f"one of {MPI.COMM_WORLD.size}\n", end="")' >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right "one of 2" "one of 2"
