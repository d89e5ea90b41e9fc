# An ordinary user's job in Apptainer, on the nodes of disks.bash. The image takes /usr and /etc from the host.
need apptainer
AS_USER=1
. "$CASES/disks.bash"
mkdir -p sandbox/{usr,etc,tmp,proc,sys,dev,var/{tmp,local},.singularity.d/env}
ln -s usr/{bin,lib,lib64} sandbox
built=${FERRY%/bin/ferry} FERRY=$SCRATCH/opt/bin/ferry
mkdir -p "$SCRATCH"/opt/{bin,lib}
cp "$built/bin/ferry" "$SCRATCH/opt/bin/" && cp -R "$built/lib/ferry" "$SCRATCH/opt/lib/"

# start_in_container DIRECTORY [OPTION OF APPTAINER...]
start_in_container() {
  env -C "$1" "${AS[@]}" "$FERRY" run --bind-to none --launcher ssh --ssh "$SCRATCH/ssh" --host "$HOSTS" -n 1 --spares 1 \
    apptainer exec --no-home --no-mount tmp --bind "/usr,/etc,$TMPDIR,$ORDERS,$TOP/program" "${@:2}" "$TOP/sandbox" \
    "$TOP/program" "$ORDERS" >>"$OUT" 2>>"$ERR" &
  JOB=$!
  rank 0 true
  ! grep -q 'no rank can move' "$ERR" || fail "set-up: $(complaint)"
}
