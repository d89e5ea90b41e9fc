# MUST NOT HARM: in a container whose seccomp filter refuses kcmp, as Podman's default does, a rank runs with `>log 2>&1`. After a move its two streams overwrite each other.
# `ferry check` passes, the drain exits 0 with no warning, and so does the job.
# Cause: is_same_description() in src/image/descriptors/inspect.cpp takes a failed kcmp for "another description", so each descriptor gets its own offset.
build without-kcmp.c; mv program without-kcmp; build
LAUNCH_UNDER=(./without-kcmp)
"${LAUNCH_UNDER[@]}" "$FERRY" check >"$SCRATCH/check.log" 2>&1
echo "ferry check exits $?" >>"$SCRATCH/check.log"
start -n 2 sh -c './program >log.$OMPI_COMM_WORLD_RANK 2>&1'
drain 1
finish
cat log.? >>"$OUT"
must_not_harm "rank "{0,1}" "{begins,"has the result 42","ends with a few warnings"}
